# Ballots with tickets were sealed over before time had run out

**Showed.** In [the third outside check](../outside-check-3.md). Every node was killed at a close, and G was 8 s. Two ballots were in line by their tickets at both gateways from 6.3 s.
The poll was sealed without them at 7.27 s, and was not marked as cut short. [promises.md](../../docs/promises.md#receipts) owes them until G.

**Cause.** Every wait for a failed gateway's voters ended an eighth of G early, or 1.5 s, so that the seal could say who had failed. That included the wait for ballots that a gateway said it had in line.

**Fix.** That wait lasts until G. If the ballots are still in line then, the rules seal the poll, which marks it as cut short. The waits for voters who only may be on their way still end early.

**Cost.** Such a seal is up to 1.5 s later. It lists a failed gateway as one that had not released the poll, and not as silent or restarted. It may list so one whose release the replicas were keeping back, too.

**Test.** `go test ./internal/node/ledger/holds ./internal/lab/sim -run 'UntilTimeRunsOut|CountedOrThePollIsCutShort'`. Both fail without the fix.
The first replaces the case of `TestTheSealWaitsForAFailedGatewaysVoters` that demanded the early seal. In a run of the outside check that killed every node for 3.5 s at a close, the three polls that lost ballots with tickets were sealed at G, and cut short.
