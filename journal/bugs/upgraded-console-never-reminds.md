# An upgraded console sent no reminders

**Found by.** An independent test of the connectors.

**Showed.** A console of version 2, restored from a backup that lacked one voter, sent none of ten reminders after the upgrade, and gave no reason.

**Cause.** Version 2 noted only the votes of those whom it listed. The count of marked voters then never reached the log's, so the turnout was never fresh.

**Fix.** When votes are missing and the rows are read again, a carried poll's batches are too. Zeroing the count in the migration was rejected: it would not mend consoles that 3.0 has migrated.

**Test.** `TestAVoteThatAnOldConsolePassedOverIsFound`
