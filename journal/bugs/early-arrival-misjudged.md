# An early arrival was judged by a slow answer, or told "in line" of a sealed poll

**Showed.** In an attack on [the fix for early arrivals](early-arrival-by-own-clock.md), by two tests.
A gateway with a fast clock, whose first answer from the ledger took a second, opened its polls with the time a second ahead. It would call timely ballots late, and close early.
And one that could fetch a poll only after its seal said "in line" of a ballot that had waited for that.

**Cause.** An answer shows the time only to within its own delay, and the estimate moves no further than it must. "In line" was held back only after a pause.

**Fix.** The gateway asks the time once more before it opens any poll. It says "in line" for no poll that was sealed when it was fetched.

**Cost.** One more round trip at a start. If that answer is slow too, a wrong clock is still out by as much, until the next.

**Held.** Ballots that wait through a failed fetch keep their times. A suspended machine can only make one seem later.
The simulation now also demands that a poll with no fault, no liar and room in line has no warning at all.

**Test.** `go test ./internal/node/gateway -run 'TestASlowFirstAnswer|TestNobodyIsInLineForAPollThatWasFetchedSealed'`. Both fail without the fix.
