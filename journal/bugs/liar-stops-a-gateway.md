# Where one replica can fork, it could make gateways and operators exit without a fork

**Showed.** With 2 of 3, two stand-ins gave an older checkpoint of the same log, and the third no answer. The gateway took its log for lost. Operators went by the same rule.

**Cause.** Both [exit after a reset with loss](gateway-shows-a-lost-poll.md), and did so once Q replicas showed a shorter log. Where Q is a bare majority, a lying leader and
those that it keeps in the past are Q.

**Fix.** One function, `ledgerclient.Kept`, decides for both. A shorter log counts as lost only if more replicas show it than the liar and the n - Q that need not have signed the longer one. Failing that,
Q replicas must each show another log of that length, or say that they have been through a reset since the caller saw its log. `reset apply` notes its time in `keys/last-reset`, and the two
compare ages, so their clocks need not agree. An honest replica that is only behind says neither, and one of the Q is honest. Until then an operator waits, and does no work.

**Cost.** Two fields in `GetCheckpoint`. If a reset leaves only Q running, and one of them has lost that file ([and cannot learn it again](replaced-replica-forgets-a-reset.md)) or had its clock set forward, a gateway exits only once the new log is as long as the lost one.
A liar that does fork the log still stops those who see both sides, as it should.

**Test.** `go test ./internal/node/gateway -run 'TestALiarAndAReplicaThatItKeepsBehindStopAGateway|TestABareMajorityStopsAGatewayOnlyAfterAReset'`, and on real processes
`go test ./internal/node/operator -run TestAResetThatLeavesABareMajorityStopsThoseWhoSawTheLostLog`.
