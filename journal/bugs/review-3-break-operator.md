# Breaking the third round's fixes: the operator, and the checker's strictness

**Attacked,** by reading and by tests with failing system calls: the piece store's scan and its appending, the mending and erasing of keys, `keys/closes`, the confirming of an overload, `AtWatch`, the fetch of a poll's key, and the repair's retries.

**Mended.** [A sound key that its mending destroyed](mending-destroys-a-key.md), [pieces that a bad sector hid](bad-sector-hides-its-neighbours.md), and [an overload that was known late](overload-known-late.md).
**Left.** A poll whose ballots are really gone is now checked only at the retry's pace, so its other pieces can outlive their retention by half an hour. That has [since been mended](pieces-outlive-their-retention.md).

**The operator's changed tests.** `TestNoReplicaHasTwoTurnsRunningWhateverItSaysOfItsLoad` is as strict, and has one more case.
`TestBugAMemberThatHasWaitedForAMinuteReturnsLate` was narrowed to a member with a note of its poll. [The rest](member-late-after-a-long-wait.md) is an expected failure again.

**The checker, against that of 0762436.** Both judged 3,000 simulated histories and 24,000 spoilt copies, of which the old one failed 3,656. Both reckoned the quorum of 20,000 random logs of faults, and the new one never found less.
Only the simulation sets the marks below, so on a history of real processes no rule is looser. It passes what the old one would fail in these places:
- While a gateway that `Holds` is live, the seal is due only at the close + G. This was the only difference in those runs. The old simulation avoided it with a G of 4 s, for which the two agree.
- A quorum that only the new one sees, by `Answers` or by a shorter excuse at the gate, lets a poll blame its absent members. It also makes more owed.
- The simulation's rules on a release and on the seal's mark leave out a voter who was at that gateway only by a ticket. They had left out all but ballots put in line before the close, so the lobby's too. **That was looser, and is mended.**

**The simulation's and the lab's tests.**
- The bound on a stay at the gate is a new demand, so it is stricter at any figure. It gives no quorum an excuse, and its 5 s is a known issue with a test.
- `Schedule.Warm` leaves out two calls that 0762436 never simulated, and no limit has moved. Without it [two limits are missed](receipts-past-their-limits.md), which now has an expected failure.
- Seed 20233, lengthened, is no schedule of 0762436. It fails since the checker became stricter, and is rightly a known issue.
- `TestLimitsOnARestart` can fail: with limits of zero, all 30 cases do.
- In a run in which no poll begins, the first polls are still judged, and another must then be served. The old one only called such a run unfair.
- The two replaced tests of excuses demand more than those that went.
- **Looser in CI:** `upgrade` (90 s for 45) and `threshold` (6 s for 2), whose old forms need `make test-trials`; and two old mutants, which are now put to a test of their own and not to the drawn schedules. In 5,000 of those, one was caught and "a replica with no leader listens" was not.

**Run.** The outside check passed on the mended build, with failing reads and syncs and lost keys (seed 41177).
**Not tried.** A real bad sector, power cut or overload, a folder of version 2.0, the other mutants, and `make test-trials`.
