# One header from a stranger stalled all that a gateway relays

**Showed.** With 100 calls a second that said `Connection: close`, another caller's slowest call took 15 s in place of 94 ms. A call with
950 short headers failed in the transport, and made every replica suspect.

**Cause.** The relay cloned the caller's request, with what belonged to the caller's connection, onto the connection that all callers share.

**Fix.** The relay makes a new call from the decoded message. No header crosses it.

**Cost.** As for [the page that a replica served](replica-serves-a-page.md).

**Test.** `go test ./internal/node/gateway -run TestOneHeaderFromAStrangerStallsWhatAGatewayRelays`. It first compared times, which CI
cannot. It now counts the connections to the replica, which must be one, and checks that no header arrives.
