# A gateway that kept restarting held the seal

**Showed.** In the outside check's `gateway-mix`, with `flap-gateway`: a poll with nobody in line was sealed 7.1 s after its close, where 4 s is promised.

**Cause.** Each new process held the poll for a second, for the voters of the last. It spoke to the replicas meanwhile, so its hold did not lapse either.

**Fix.** The wait is the replicas' now. A gateway releases as soon as its line is empty, and says when it restarted. They put the first such release by for as long as the gateway used to wait.
A voter who is back in line there by a ticket is forgotten at each restart, so that gateway's word that it has one [outlives its process](refused-ticket-delays-the-seal.md) by 2.5 s.

**Cost.** One field in `KeepHolds`. Like the other waits for tickets, this one now rests on the replicas:
a lying one can skip it, and one of version 2.0 does. The result then has the warning of any restart.

**Test.** `go test ./internal/node/gateway/line ./internal/node/ledger/holds ./internal/lab/sim -run 'KeepsRestarting|ARestartedGateway'`. `TestBugAGatewayThatKeepsRestartingHoldsTheSeal` is unchanged.
`TestARestartedGatewayWaitsForItsVoters` moved to `holds` with the wait. It has the same three delays, and a fourth.

**Still open, in part.** After that fix [the outside check](../outside-check-2.md) still saw three polls of nine sealed 7.3 s after their close. A process that is heard, and dies before it can release, ends the silence that would
have made its hold lapse: `go test ./internal/node/ledger/holds -run TestBugAGatewayThatRestartsBefore`. That this is what the check saw has not been confirmed.
The replicas could take a new process's first words for silence. That was not done: a process that cannot release has not fetched the poll, so it cannot list the tickets of the voters who are waiting at it either.
As it is they are counted once it stays up, and then they would be lost for the sake of some seconds.

**Gone with version 2's holds.** [These tests](../old-path-tests-ledger.md) guard against the same harm.
