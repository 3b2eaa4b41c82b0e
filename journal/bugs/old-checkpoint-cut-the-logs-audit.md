# One gateway could cut the audit of the log short

**Showed.** With one liar of two gateways, half of the calls for the latest checkpoint gave a true but old one. `audit log` goes only as far as that, and passes.

**Cause.** A checkpoint with Q signatures was taken as proved. They show that the log was once that long, and not that it is no longer.

**Fix.** The client takes the longer of two gateways', and marks one that only one has given.

**Cost.** One more call.

**Test.** `go test ./internal/net/client -run TestClient/old_checkpoint`, which fails without the fix.
