# A gateway that trickles keeps the Go client waiting for a second word

**Showed.** In simulated time. One gateway refused, and the other sent 2 KB a second without end. After fifteen minutes the read had not ended.
By reading, an attempt may last 20 minutes, and 40 in the second verifier, which has no test of this. No verdict changes.

**Cause.** A word with no proof waits for any gateway whose bytes are still coming, since [the link may be slow](trickler-holds-a-refusal.md). Only the bound on a download ends that.

**Fix.** Open, and not tried. The wait could end after two minutes, as the JavaScript module's does. On a very slow link a liar's refusal would then come before an honest download.

**Cost.** None so far.

**Test.** `go test ./internal/net/client -run TestBugATricklerHoldsARefusalBack`, expected to fail.
