# A damaged snapshot stranded the only sound database

**Showed.** One replica was behind the log, one lost its disk, and a bit flipped in the third's `SNAPSHOT`. Nothing served, and a reset from the sound database was
refused.

**Cause.** A new snapshot needs Q signers, who need a snapshot to get through the gate.

**Fix.** A plan from such a copy names the digest of its state. Each keeper who applies it with `--accept-unsigned-state` has their replica accept that one digest in
place of signatures. No peer can bring that about. The history is checked against the state's head and the floors as always, and the replicas sign a new snapshot once
they run.

**Cost.** It takes a reset. Nothing signed is left against which to check balances and running sums, so the keepers trust the source's for those, and the plan says so.

**Test.** `go test ./internal/node/ledger/... -run 'TestBugOneFlippedBitInTheOnlySnapshot|TestAResetFromASoundDatabase'`. The first used to want the replicas to serve by
themselves, which would install a state on one replica's word. It now requires that they do not, and that after the reset they have every confirmed note.
