# One leader had honest operators exit, with no fork

**Showed.** A lying leader of 5 of 7 kept two honest followers behind, and the others from answering. Operators exited, saying that the
ledger contradicted its own log.

**Cause.** An operator stopped once k replicas failed to extend the log that it had seen, and the liar and those it kept behind were k. By
reading, k refusals of a registration stopped it too, and they could all come from one replica.

**Fix.** Both take Q distinct replicas. So does the least stake with which an operator registers, since a proof does not show that settings
are the latest.

**Cost.** After a true rollback an operator stops only once Q replicas answer. Until then its watch passes nothing on.

**Test.** `HEAVY=1 go test ./internal/lab/liar -run TestOneLeaderStopsHonestOperatorsWithNoFork`. These always run:
`go test ./internal/node/operator -run 'TestFewerThanQReplicasCannotStopAnOperator|TestOneReplicaCannotStopARegistration'`.
