# A member's mutex could hang a test on simulated time

**Showed.** In a sweep of 100 seeds, one never ended. Real nodes were not harmed.

**Cause.** A member's task held its seat's mutex while it wrote to a ledger that was out. The next task waited for the mutex, and simulated time does not move then.

**Fix.** The lock is a channel.

**Test.** `go test ./internal/node/gateway/casting -run 'RaceFaults/^94$' -closes 100`.
