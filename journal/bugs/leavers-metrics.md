# A leaver's metrics gave no answer

**Found by.** An independent test of version 4.0.

**Showed.** After a handover, a leaver's replica and box closed every connection to `/metrics`.

**Cause.** A leaver's box opens only its folder, and one gauge read the caches that it does not have. The scrape panicked.

**Fix.** That gauge is zero for a leaver. The other callers that reach a leaver's box (`Ready`, fetches and the limits) use only what it has.

**Test.** `TestALeaverGivesItsMetrics`.
