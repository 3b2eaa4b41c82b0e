# A gateway that had slept took votes after the close

Found by an independent check of a record of requests.

**Showed.** Its machine was suspended across a close. Late votes were then counted, and changed the winner.

**Cause.** It counts on by the monotonic clock, which stops in a sleep. Until a replica put it right, it dated ballots by the time at which it had fallen asleep.

**Fix.** If the machine's time has gained half a second on that clock, nothing is dated until k replicas have told the time. To go by the machine's time instead would let a wrongly set clock close polls. The correction is also a break in its evidence, which is all that shows if both clocks stood still, as in some virtual machines.

**Cost.** A gateway whose time is set ahead during an outage gives no tickets until that ends, and the result warns.

**Test.** `TestAClockIsInDoubtFromASleepUntilKServersHaveToldTheTime`. No machine was suspended to check the fix.
