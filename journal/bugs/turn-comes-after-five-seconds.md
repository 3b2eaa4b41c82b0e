# A poll's turn can come after its members' five seconds

**Open.** It came with [the boxes' line](../a-line-of-polls.md).

**Showed.** In [a review](../review-of-the-last-changes.md), on whole nodes with one place in the line. A poll that lacked a member held it. The next poll's members were live for 5 s from the seal, and then one was killed.
That poll failed as `DecryptionTimeout`, and named that member, in 3 runs of 3. With two places it completed.

**Cause.** Promise 4 counts a member's 5 s from the seal. No share can be given before the total, and the line holds that back. With the default places, that takes over 100 polls of one shard that are sealed and have not ended. The machines may be idle, if those lack members.
By the rules, a poll that times out after waiting over half of its time also fails as `LedgerUnavailable`, though no replica had a fault. That was not run.

**Not mended.** Any line does this, and without one 3,000 polls at a close did not all complete. To count the 5 s from the total would weaken the promise. A line that held only while the ledger is swamped would narrow it, and was not tried.

**Test.** `STRICT=1 go test ./internal/node/box -run TestBugAPollsTurn`, which is expected to fail.
