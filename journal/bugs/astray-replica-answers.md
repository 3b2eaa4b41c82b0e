# A replica that knew its log was not the network's went on answering

**Showed.** A replica with a wrong state logged that the network had cosigned another log, and then served reads and confirmed writes until somebody stopped it. It also
signed its wrong log, so after its data folder was deleted it said `ready` and never signed again.

**Cause.** The finding was only logged. A replica whose wrong log was merely shorter, because it had refused a write, never found out at all.

**Fix.** `whyNotServing` in `internal/node/ledger/fitness.go` is the one place that barriers, proposals, attestations, `/readyz`, `GetStatus` and `doctor` ask. A
checkpoint with Q signatures that the log does not extend, or has not reached after a later barrier, is a *rival*: the replica then signs nothing, does not count as a
signer, and hands over the lead. A restart forgets the rival, so a replica serves only once Q have signed its log since it started. So too if Q replicas sign another state
at a savepoint, which [the data folder remembers](outvoted-replica-forgets.md). The runbook's cure now deletes the
floor too.

**Cost.** A start waits for one checkpoint, and with fewer than Q signers a restarted replica gives no reads. A replica that diverges while it runs can still give an
unproved answer until a peer's checkpoint shows it up, which takes two barriers, 250 ms apart. After a reset that lost something, a liar can stop the others with an old
checkpoint until it is barred.

**Test.** `go test ./internal/node/ledger -run 'TestAReplicaOffTheNetworksLog|TestAReplicaWhoseStateIsOutvoted'`, and `TestAReplicaSignsNothingWhileTheNetworkHasSignedWhatItLacks` in `cosign`.
`TestAReplicaSignsNothingOffItsFloor` had an off-floor replica attest two registrations. It now requires that replica to answer nothing, and the others to take no write.

**In edition 3.** The calls of `IntakeService` are refused at the same door, and an open `FollowLog` ends. But such a replica still told its peers that it kept a total, in a folder that its cure deletes.
It no longer does: `TestAReplicaThatHasGoneAstrayServesNoIntake`.
