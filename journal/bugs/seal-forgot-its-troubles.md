# The seal left out true troubles, and named sound gateways

**Found by** a review of the design, and independent tests of clients' histories and of the runbook.

**Showed.** Voters were lost with no warning if their gateway was dropped over 33 s before the seal, or if they held a spare number and the rest of the roll had voted.
A gateway that was added in a poll's last minute was called absent. One that was cut off for 25 s had both of its sound peers named.

**Cause.** Runs were forgotten by the clock, whatever polls awaited their seals. The waiver looked only below the roll's size. Service was owed from before a listing, and every witness was believed.

**Fix.** [Edition 4](../edition-4.md) keeps runs and listings while a seal can look back to them. It waives trouble only if every admitted number has voted, owes service from W after a listing, and passes over a witness that it names for a fault of its own.

**Cost.** A gateway that is dropped marks the polls that close in the next minute, where that was 33 s.

**Test.** `TestAResultIsCleanOnlyOnEvidence`, in `internal/protocol/rules`.
