# Five operators could stop everybody's repairs

**Showed.** Each asked for 16 rebuilt pieces and read nothing. An honest operator's repair then failed after 30 s, where it had taken 21 ms.

**Cause.** Each of a gateway's 64 places was held until the reply had been written.

**Fix.** The place is given back first. The reply waits in a budget of 128 MiB that is shared by key, and whoever has most when that is full
loses its stream.

**Cost.** Up to 128 MiB more at a gateway.

**Test.** `go test ./internal/node/gateway -run TestBugAFewOperatorsStopEverybodysRepairs`
