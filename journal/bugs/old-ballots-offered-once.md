# Version 2's ballots were offered only once

**Found by.** An independent reading of the documents.

**Showed.** In a test, every box lost its disk after the hand-in. The operators still had the pieces, and offered none until they were restarted.

**Cause.** An operator stopped for good once no box wanted anything.

**Fix.** While it has pieces it asks again, ever less often, and at last about once an hour.

**Cost.** One small call to each box for each old poll, at each round. A box that never returns holds up the next round.

**Test.** `TestOperatorsOfferOldBallotsAgainOnceEveryBoxHasLostThem`
