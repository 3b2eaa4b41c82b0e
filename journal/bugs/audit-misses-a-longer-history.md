# An audit missed a fork whose receipt was of the longer history

**Found by.** An independent test of suspected bugs.

**Showed.** With fewer than Q replicas up, `audit --receipt` exited with 4 and named nobody.

**Cause.** It looked only for a proof of consistency, which the shorter log cannot give.

**Fix.** The receipt's leaf is ruled out if it comes after the poll's end, or if the log has another in its place. One replica can prove either.

**Test.** `TestALiveAudit`, as "longer fork"
