# A gateway that trickled kept the Go client waiting for a second word

**Showed.** In simulated time. One gateway refused, and the other sent 2 KB a second without end. After fifteen minutes the read had not ended. The second verifier waited 40. No verdict changed.

**Cause.** A word with no proof waited for any gateway whose bytes were still coming, since [the link may be slow](trickler-holds-a-refusal.md). Only the bound on a download ended that.

**Fix.** It waits two minutes, plus twice what the link has shown that an honest answer could take: as long as the first gateway's, or for a download, the largest answer at the best rate yet seen.
In Go only time in which bytes are coming counts, so an honest gateway that has no ledger is still waited for. The second verifier looks once a minute, and so waits up to a minute more.
A flat two minutes would have let a liar's refusal beat a result at 64 kbit/s.

**Cost.** If a liar refuses a download, and the link is then much slower than [it has been](link-misjudged-for-a-liar.md), the refusal is given as that gateway's word.
On a link that is really slow, a trickler still delays the true refusal of a download for as long as the largest could take.

**Test.** `go test ./internal/net/client -run 'TestATricklerHoldsARefusalBack|SecondWord'` and `node --test web/verifiertest/gateways.test.js`. The cases with a trickler fail without the fix.
