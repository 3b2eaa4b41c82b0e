# On slow disks, an early close cost more of a brief window than before

**Found by.** [A review](review-of-replicas-and-boxes.md) of [the fix for slow disks](slow-disks-booked-as-outage.md), on real processes.

**Showed.** Every replica's syncs took 1.1 s, and polls with 16 s to decrypt were closed early. 5 of 15 failed as `LedgerUnavailable`, against 1 of 8 on version 4.0. Nobody was named.

**Cause.** A brief window ended the lenience only from its close. An early close comes unannounced, so the leader stamped it, and the ticks after it, behind writes that were still under way. That wait came off the window. This is by reading, and by the effect of the fix.

**Fix.** There is no lenience while any open poll has under a minute to decrypt. Then 10 of 10 completed. The samples are small, and with 13 s it made no clear difference: 2 of 12 completed, against 1 of 12 before and 6 of 10 on version 4.0. That gap was not traced; those runs closed at a fixed period, which may have fallen in step with the syncs.

On a quiet machine, in three runs of each version in turns, with syncs of 1.1 s and closes at random times, that gap did not show. With 13 s, 16 of 33 polls failed on version 4.0, and 18 of 33 now. With 16 s it was 2 and 3 of 17. None named a member.

**Cost.** While such a poll is open, slow disks are booked as an outage, as in version 4.0. The simulation still goes by the close.

**Test.** `TestAPollWithABriefWindowEndsLenienceLongBeforeItsClose`. It checks the decision, and not the polls' outcomes.
