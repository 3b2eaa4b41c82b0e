# Bugs that testing found

One line each: what went wrong, what found it, and the test that now guards it.

- Replacing all three replicas one after another left the last one unable to find the others: its disk was blank, the genesis addresses were dead, and it could not be told theirs. `quorumglass ledger` now takes `--ledgers`. (`TestReplacingAReplicaAtANewAddress`)
- The first `rush` made 2 keys in 40 s: 3,000 dealings were read side by side, each was refused partway in, and all were sent again. Large requests now wait their turn unread. `TestBurstBeyondTheBudgetTakesTurns`.
- replica: raft's notice of a snapshot carried no list of voters, so a follower that already held the entry ignored it, and it and the leader traded notices for ever. Found by the simulation's first hundred schedules (seed 40). Test: `core.TestSnapshotNoticeForEntriesAlreadyHeld`.
- replica: a data folder whose parents were made with it could vanish in a power cut, since only the nearest parent was synced; and blobs were written through a call that Pebble's file interface allows to alter its buffer. Both found by, and kept out by, `replica.TestPowerLoss` (the second under -race).
