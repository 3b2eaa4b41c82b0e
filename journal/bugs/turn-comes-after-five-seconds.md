# A poll's turn can come after its members' five seconds

**Open, and narrowed in versions 3.1 and 4.** It came with [the boxes' line](../a-line-of-polls.md).

**Showed.** In [a review](../review-of-the-last-changes.md), on whole nodes with one place in the line. A poll that lacked a member held it. The next poll's members were live for 5 s from the seal, and then one was killed.
That poll failed as `DecryptionTimeout`, and named that member, in 3 runs of 3. With two places it completed.

**Cause.** Promise 4 counts a member's 5 s from the seal. No share can be given before the total, and the line holds that back. With the default places, that takes over 100 polls of one shard that are sealed and have not ended. The machines may be idle, if those lack members.
By the rules, a poll that times out after waiting over half of its time also fails as `LedgerUnavailable`, though no replica had a fault. That was not run.

**Fix, for idle machines.** The line saw only that polls end, and so could not tell absent members from busy ones. Now, if no poll has ended for 2 s, while the ledger was never swamped and the box's own timers never late, it has four times the places, up to 1,024.
Behind 100, 300 and 1,000 stuck polls a sound one waited 5, 15 and 50 s. It now waits 2, 2 and 4.

**Fix in version 4,** whose line has fewer places. Polls that are found stuck give up their places to four times as many, and at least 100. On busy machines they are found so once in a rush, if the log has taken no share for 3 s.
From 100 places, a sound poll waits 4 s behind 2,000 on idle machines, and 3 s behind 300 on busy ones. An election no longer looks the same, since totals or shares are then seen to wait.

**Cost.** Machines that are so short of processors that no share comes for 3 s have more polls advance together.

**Not mended.** On busy machines any line makes some poll wait, and without one 3,000 polls at a close did not all complete. To count the 5 s from the total would weaken the promise.
Members could acknowledge a total, so that stuck polls lose their places at once. That needs a new message, and was not tried.

**Tests.** `TestOnIdleMachinesAPollsTurnComesWithinItsMembersFiveSeconds` is that review's case. `TestAPollsTurnComesWithinItsMembersFiveSeconds` was the expected failure of 3.1. `TestBugAPollsTurnComesLateBehindThousandsThatAreStuck` has what is left, and is expected to fail.
