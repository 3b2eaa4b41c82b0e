# A liar's refusal beat an honest download of over two minutes

**Showed.** In simulated time. At 400 kbit/s the Go client gave a liar's `Gone` in place of 7 MB of ballots, and at 64 kbit/s the second verifier gave up on a file. An audit would have been unavailable.

**Cause.** [The wait for a second word](trickler-delays-go.md) went by a measure of the link, and was two minutes if that was missing or false. Go fixed the wait at the first word, when a new client has measured nothing.
It timed a body from its headers, with which a short one can come in no time. It took keys, dealings, slices and lists of batches for small. The second verifier timed unpacked bytes, with which a liar can pad a refusal.

**Fix.** Go works the wait out as it goes, times an answer from its request, and treats all of an audit's downloads as large. The second verifier times only files whose hashes it has checked, and cuts no file short until it has timed one.

**Cost.** A trickler can hold a true refusal of those downloads for longer. If the second verifier's very first file is truly refused, that was [up to 40 minutes](trickler-holds-the-first-file.md) for one call.

**Test.** `go test ./internal/net/client -run TestALiarsNoDoesNotBeatADownloadOnALinkThatIsMisjudged` and `node --test web/verifiertest/gateways.test.js`. Both fail without the fix.
