# A signer that lagged stopped all checkpoints, while deadlines ran

**Showed.** With no replica to spare and one that applied entries over 2.6 s late, no checkpoint was made. The time was not marked as an outage, so polls
timed out and blamed live members.

**Cause.** Replicas remembered 256 marks, and the slow one always signed a mark that had just been forgotten. Nothing held the ledger back for it: only
the backlog that a replica had at its start kept it from counting as a signer.

**Fix.** A replica that has not applied what was committed about two seconds of work ago does not count as a signer. The leader judges that from its pongs, so it
holds even if that replica cannot tell. With too few signers the leader stamps nothing, so the lag cannot grow, and the wait is marked as an outage.
The cosigner remembers 1,024 marks, which is several times that lag.

**Cost.** With no replica to spare, the ledger runs at the pace of its slowest signer. A leader that lags as much hands over.

**Test.** `TestASignerThatLagsStopsAllCheckpoints` in `cosign`. In `replica/core`: `TestDeadlinesRunWhileANeededReplicaAppliesWhatItMissed`,
`TestTheLedgerWaitsForASignerThatItNeeds` and `TestTimeWithASignerThatGetsNoEntriesIsAnOutage`. Run `go test ./internal/node/ledger/cosign ./internal/node/ledger/replica/core`.
`TestALiarFillsNoMemory` has the new bound.
