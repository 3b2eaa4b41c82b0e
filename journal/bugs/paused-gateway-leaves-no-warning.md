# A gateway that stood still across the close shut voters out, and the result had no warning

**Showed.** By reading, and then in the simulation and on real processes. A poll's gateways were paused some seconds before its close, and woke just after it.
Every ballot that had been sent meanwhile was `TooLate`. The result did not say that voters may have been shut out. With one gateway, one pause does it.

**Cause.** A ballot arrives when the gateway reads it. The replicas wait about 3 s for a silent gateway, and one that woke in that time released the poll as if it had served it throughout.

**Fix.** A gateway that has done nothing for 1.5 s, up to the last second before a close or past it, says in its release that it has served the poll only since it woke. The result then names it, as it does one that restarted.
It cannot count those ballots instead, since nothing tells them from ones that were sent late.

**Cost.** Such a result has the warning even if the other gateways took all the voters, as it would have had if the pause had lasted longer. The sentence that names such gateways has changed. No format has.

**What is left.** A gateway cannot know that voters could not reach it. So a cut that ends before its hold does leaves no warning. Those voters were never in line.

**Test.** `go test ./internal/node/gateway ./internal/lab/sim -run StoodStillAtTheClose`. Both fail without the fix.
