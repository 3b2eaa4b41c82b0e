# One caller's idle connections shut the sign-in site

**Found by.** An independent test of limits and guards.

**Showed.** Beside 4,096 idle connections, a member got nothing in 15 s.

**Cause.** The listener stopped accepting, and evicted nobody.

**Fix.** It is the nodes' listener, at which the caller that has most loses its oldest.

**Test.** `TestIdleConnectionsShutNobodyOut`
