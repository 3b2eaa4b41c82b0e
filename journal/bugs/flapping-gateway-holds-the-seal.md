# A gateway that keeps restarting holds the seal

**Open.**

**Showed.** In the outside check's `gateway-mix`, with `flap-gateway`: a poll with nobody in line was sealed 7.1 s after its close, where 4 s is promised.

**Cause.** Each new process holds the poll for a second, for the voters of the last. It speaks to the replicas meanwhile, so its hold does not lapse either.

**Fix.** None was tried. The gateway could release at once after close + W, if replicas waited a second after the first such release, for voters who were in line through an outage.

**Test.** `STRICT=1 go test ./internal/node/gateway/line -run TestBugAGatewayThatKeepsRestarting`, which is expected to fail.
