# Pages and watchers made a gateway ask every replica, again and again

**Showed.** Once [a read with no stage](old-record-with-no-stage.md) took the best of Q, one of an open poll cost five real replicas 8.7 ms of processor, where it had cost 3.3 ms. One that names a stage costs 1.4 ms.
The explorer read so every second, the page of results and `Follow` every 5 s, and an observer every 2 s after a close. So did callers that need only the request, which then failed with fewer than Q replicas up.

**Cause.** Those callers were written when naming no stage cost one call.

**Fix.** Whoever needs only the request names the first stage: a ballot's route, `Network.Roll`, a poll's copy, a wait's first look, and the module's organiser.
Whoever reads again and again names the stage that it knows, drops a record that is older than its own, and asks for the latest every 30 s.

**Cost.** A replica that lies or lags can hold such a reader at its stage until the next read, and for 30 s at the most. In Go the watch must be silent too.
`poll show`, `poll issue`, `Network.Status`, the console, and the first read of a page or a watcher still take Q.

**Test.** `go test ./internal/net/client -run TestClient/latest_record`. The observer shares the follower's rule. No test counts the pages' reads.
