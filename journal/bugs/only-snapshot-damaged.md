# A damaged snapshot stranded the only sound database

**Showed.** One replica was behind the log, one lost its disk, and a bit flipped in the third's `SNAPSHOT`. Nothing served, and a reset from the sound database was
refused.

**Cause.** A new snapshot needs Q signers, who need a snapshot to get through the gate.

**Fix.** `SNAPSHOT.parity` has a checksum of each 4 KiB block and the XOR of them all. When a peer needs a snapshot that was found damaged, one bad block is made again,
and the file must then have the digest that Q replicas signed. So that case needs nobody's help, and nobody's word.

If the file is gone or worse damaged, a plan names the digest of the copy's state. Each keeper who applies it with `--accept-unsigned-state` has their replica accept that one
digest in place of signatures. No peer can bring that about. The history is checked against the state's head and the floors as always, and the replicas sign a new snapshot once they run.

**Cost.** Each snapshot is read once more, and its parity takes 4 KiB and a thousandth of its size. In the second case nothing signed is left against which to check balances
and running sums, so the keepers trust the source's for those, and the plan says so.

**Test.** `go test ./internal/node/ledger/... -run 'TestOneFlippedBitInTheOnlySnapshot|TestAnyOneBadBlock|TestTheOnlySnapshotIsLost|TestAResetFromASoundDatabase'`
