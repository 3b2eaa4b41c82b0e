# Deleting a roll could crash the console

**Found by** a chance failure of `TestDeletingAnElectionSaysWhatBecomesOfItsRoll`, on a crowded machine.

**Showed.** The console stopped with a panic just as a standing roll was deleted. Nothing was lost.

**Cause.** The store read a poll in one statement, and its roll in the next. If a deletion came between, it gave the poll with an empty roll, and the rounds that tend each poll then used a part that was not there. A change between the two could likewise pair an old poll with a new roll.

**Fix.** One statement reads both, so the case of a missing roll is gone.

**Test.** `TestAPollThatIsBeingDeletedIsReadWholeOrNotAtAll`
