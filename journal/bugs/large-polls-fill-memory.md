# Large polls took nodes past their memory

**Found by** independent tests of the ledger and of the limits.

**Showed.** Six transferable votes of 39,000 took an operator to 1,231 MiB, and its unit kills it at 1,024. One ballot in each of 220 ranked polls took a box to 1,369 MiB, and a gateway to 1,600.

**Cause.** Dealings ran one to a processor, whatever their size, and these take 200 MiB. Replicas checked them in the same way. And each cached poll kept its rule, of up to 5 MiB, for which no cache was charged.

**Fix.** A task of over 32 MiB waits for room: 320 MiB at an operator, and 640 at a replica. Smaller ones pass it. Rules are kept apart from polls, 64 MiB of them in a process, and polls with the same questions share one.
Charging the polls' caches would have let 24 ranked polls push out every other poll's key.

**Cost.** An operator makes such dealings one at a time. With more large, different rules in use than fit, a ballot may cost 30 ms more. The leader still paces draws by their slices, and not by their bytes.

**Tests.** `TestLargeDealingsWaitForMemoryAndSmallOnesPassThem` and `TestThePollsThatANodeKeepsDoNotKeepTheirRules`.
