# A quote raced with its own call to a slow gateway

**Showed.** Once in two runs of the race detector over the whole suite, in `internal/net/client`.

**Cause.** `Quote` wrote to its argument after it had an answer, while the attempt at another gateway could still read it.

**Fix.** The attempts have their own copy of the request.

**Cost.** None to speak of.

**Test.** `go test -race ./internal/net/client -run TestClient/slow_quote`, which failed six times in six without the fix. The client's other attempts that can outlast their calls were read for the same mistake: none reads what its caller then writes.
