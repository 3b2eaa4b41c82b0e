# One liar could make the module refuse every member who named no poll

**Found by** a review of [the fix for old lists](module-took-an-old-election.md), which made it.

**How it showed.** A program's first gateway was sound, and its second gave last year's list as a fresh one. Each cast was refused, since "several elections are open".

**Cause.** The module fetched and proved last year's poll, and then went by the stage in the list.

**Fix.** An election is no rival once the records of all its polls that were fetched prove that they have ended.

**Left.** A liar that is asked first can give an old record too, as before. Naming a poll avoids that.

**Test.** `TestALiarCannotMakeAnEndedElectionTheRivalOfTheModulesGuess`.
