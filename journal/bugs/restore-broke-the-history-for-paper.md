# After a restore, paper went by the wrong members, or could not be added

**Found by** a tester of version 4.0.

**How it showed.** A backup from the launch was restored on a new computer. On the lost one, a member had been expelled before the close and taken back after it. Their paper was counted. Restored in the same console, after a member had left, the backup refused every list of senders, though the history was all there.

**Cause.** The store noted where its history began, and took it to reach the present whenever its list matched the ledger's. A restore kept the history's rows, but not where they began.

**Fix.** The store notes where the history ends too. If the ledger has gone further, it knows the members only from the ledger's revision on. A restore joins the two spans if they meet.

**Cost.** A copy that missed any change after a close now refuses paper, even if that change only replaced a link, and lists a poll's voters by the log. The copy that made the change still serves.

**Tests.** `TestARestoreKeepsTheHistoryThatTheConsoleHad`, `TestACopyThatMissedAMemberLeavingAndReturningKnowsThatItDid`.
