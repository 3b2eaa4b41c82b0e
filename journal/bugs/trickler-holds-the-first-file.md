# A gateway that trickled held the second verifier for 40 minutes

**Showed.** In simulated time. An honest gateway refused the first file that was asked for, as it does once a poll's files are deleted, and another sent 2 KB a second without end. No verdict changed.

**Found by** [the breaking of the third fixes](link-misjudged-for-a-liar.md).

**Cause.** A refusal waits for as long as the link could need for a file, and the link was timed only by files.

**Fix.** After a minute of such a wait, the gateway that refused is asked for the poll's record again, and the leaves that match are timed. A liar that refuses can only make the link look slower than it is.

**Cost.** One more record from each such gateway. If no other gateway answers at all, a trickler still has its 40 minutes: it cannot be told from a slow link, and nothing better is to be had.

**Test.** `node --test web/verifiertest/gateways.test.js`. Its case of the very first file takes under 7 minutes of simulated time, and 41 without the fix.
