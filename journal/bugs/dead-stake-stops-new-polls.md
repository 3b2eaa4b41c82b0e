# With most of the stake dead, no poll is sold for three days

**Found by** [the last checks of version 4.0](../final-checks-4.md). It is open.

**Shows.** Over half of the stake goes off for good. Every new poll is refused, unpaid, until those operators have been away for `dormant-after`.

**Cause.** It is the guard against replicas that keep heartbeats out of the log, and so choose a committee. The rules see the same entries in both cases.

**Tried.** Only on paper. Any rule that sells a poll sooner lets such replicas choose its committee as much sooner, and that costs secrecy where this costs a wait. The keepers can tell the two apart, and can already shorten the wait by an amendment.

**Test.** `TestBugNoPollIsSoldForDaysOnceMostOfTheStakeHasGone` is expected to fail.
