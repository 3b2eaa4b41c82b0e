# Of two changes that wait out an outage, the earlier can replace the later

**Open.**

**Found by.** An independent test of voting, on real processes.

**Showed.** With the ledger out, a voter ran `vote --change` from an empty folder, and 3 s later from their first. Both exited with 0, and in one run of four the earlier choice counted.

**Cause.** A device that lacks the last ballot replaces whichever is last when the ledger answers it. By then that can be the later change.

**Fix.** None was tried, since it was found just before the final checks. The device would have to know that the ballot which it replaces was sent before its own notice.

**Test.** `TestBugTheEarlierOfTwoChangesInAnOutageReplacesTheLater` is expected to fail. It breaks the earlier device's connection as the outage ends. Without that, both changes were built on one ballot, and the earlier was rightly `AlreadyVoted`.
