# Where one replica can fork, it can make gateways exit without a fork (open)

**Showed.** With 2 of 3, two stand-ins gave an older checkpoint of the same log, and the third no answer. The gateway took its log for lost.
With 3 of 4, a liar and the one replica that it can keep behind do not stop it.

**Cause.** A gateway [exits after a reset with loss](gateway-shows-a-lost-poll.md), on Q replicas' word. Where Q is a bare majority, a lying leader and
those that it keeps in the past are Q. A reset leaves no mark in the log, so their answers are just those of a reset.

**Fix.** None. Asking for proof that the shorter log is only behind would not do, since the leader can keep the replica that has that proof from
answering. Waiting until the log has outgrown the one that was seen brings back the lost poll. It would take a cosigned event for a reset.

**Cost.** The same liar can stop the network, or fork it, and gateways exit then too. Their units start them again; `devnet` does not.

**Test.** `TestBugALiarAndAReplicaThatItKeepsBehindStopAGateway`, which is expected to fail, and `TestAGatewayStopsOnlyIfQReplicasLackItsLog`, in `internal/node/gateway`.
