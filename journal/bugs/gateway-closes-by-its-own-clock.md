# A gateway closed polls by its own wrong clock, for good

**Showed.** A gateway that started an hour fast, and at first reached one replica, released a poll that had half an hour to go.

**Cause.** It took one replica's status for having been told the time, though the estimate moves only when k agree.

**Fix.** It opens no poll, and is not ready, until k replicas have told the time.

**Cost.** A gateway that starts with fewer than k replicas in reach takes no ballots until it has k.

**Test.** `go test ./internal/node/gateway -run TestAGatewayClosesPollsByItsOwnClock`
