# A replica that ran on 2.0 after the upgrade went astray

**Found by.** An independent test of the runbook.

**Showed.** It was started on 2.0 once more, as by a reboot. Once upgraded, it served nobody until its keeper deleted its data and floor.

**Cause.** Version 2.0 passes over a change of edition, and so signs another log.

**Fix.** A folder of the old format that has applied that change can only be such a replica's. It sets its database and floor aside, and counts as restored. Refusing peers of 2.0 was not built: no message of theirs differs from those of 2.1.

**Cost.** A folder of version 2 has its log read once more at each start. If 2.0 ran for so long that the entry was compacted, the runbook's remedy remains.

**Test.** `TestAnOldFolderThatHasAppliedANewCommandIsFound` has the finding. The recovery was run only on the real programs, since it needs 2.0.
