# A damaged stamp stopped a box for good

**Found** by [the outside check](../outside-check-7.md), which cut a box's file `BOX` short. The box took its own folder for another's, and stayed stopped. With Q = 4 of 5, the next two faults then cost 58 ballots that had tickets.

**Mended** with a checksum in the stamp. One that fails it counts as missing, and is written again. To parse the stamp would not do, since most flipped bits in the network's id leave a good one.
Another box's folder was thus adopted if its stamp was damaged, until [the stamp got a copy](box-adopts-anothers-folder.md). `TestADamagedStampIsWrittenAgain`
