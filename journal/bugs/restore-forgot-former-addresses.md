# A restore forgot corrected addresses, and a motion's joiners

**Found by.** An independent test of the organiser's tools, on real processes.

**Showed.** After a backup, a link was moved to a new address, and three members joined during a motion. A restore on the same console kept those links. But the old address could then be added unasked, so one person voted twice, and the turnout read "15 of 12".

**Cause.** A restore carried the later members over, but not their former addresses, or the room that they take in an open poll.

**Fix.** It carries both over.

**Cost.** None.

**Not changed.** The revision from which the roll's history is whole stays the backup's, since that may come from another copy.

**Test.** `TestARestoreKeepsFormerAddresses` and `TestARestoreKeepsThoseWhoJoinedDuringAMotion` in internal/organiser.
