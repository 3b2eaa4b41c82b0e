# One broken connection let a liar's refusal beat an honest download

**Showed.** In simulated time, at 400 kbit/s. A liar said `Gone`, and the honest gateway's download broke off once. The client gave the liar's word at once. In an audit, that part would have been unavailable.

**Cause.** A gateway was not waited for once an attempt at it had failed, even while the next was bringing bytes. That was what kept a liar from holding the client by breaking off for ever.

**Fix.** Any bytes in the last five seconds are waited for, now that [the whole wait has a bound](trickler-delays-go.md).

**Cost.** A liar that keeps breaking off can delay a true refusal as long as a trickler can.

**Test.** `go test ./internal/net/client -run TestALiarsNoDoesNotBeatADownloadThatBeginsAgain`, which fails without the fix.
