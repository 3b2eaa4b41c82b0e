# Bugs that testing found

One line each: what went wrong, what found it, and the test that now guards it.

- Replacing all three replicas one after another left the last one unable to find the others: its disk was blank, the genesis addresses were dead, and it could not be told theirs. `quorumglass ledger` now takes `--ledgers`. (`TestReplacingAReplicaAtANewAddress`)
- The first `rush` made 2 keys in 40 s: 3,000 dealings were read side by side, each was refused partway in, and all were sent again. Large requests now wait their turn unread. `TestBurstBeyondTheBudgetTakesTurns`.
