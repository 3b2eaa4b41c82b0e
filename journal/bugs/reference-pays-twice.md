# One `--reference` paid for two polls

**Found by.** An independent test of the clients.

**Showed.** `poll create --reference` was killed after paying. The roll gained a row, and the same command paid again. `roll create` did so with no reference too.

**Cause.** A payment's file is named for all that is asked, the roll included.

**Fix.** A claim, named for the reference alone, holds its payment's name. If that payment was made, any other is refused unpaid. Each kind of payment, payee and extended poll has references of its own. `roll create` refuses while an earlier one is unfinished. Renaming the payments themselves was rejected, since 3.0's would not have been found.

**Cost.** One more file for each reference. One that 3.0 used gets its claim only when its command is next run unchanged.

**References of version 3.0.** A second test of the clients had one pay again, after the upgrade and a changed roll. Its name is only in a hash, with the old roll. So a poll is refused while an unclaimed payment has an open one with the same title and questions.
A roll never ends, and the ledger has nothing of it to compare. So its register is read: a roll is refused if it shares half its members with an unclaimed one, or that one's register is not there.
Working the hash out again from the register was rejected, since that keeps neither a leaver's weight nor a group as it was typed. The price is that a like roll under a new reference is refused too, until the old one is claimed or its payment deleted.

**Test.** `TestAReferenceOfVersion3PaysForNoSecondPoll`, `TestAReferenceOfVersion3PaysForNoSecondRoll`, `TestARerunWithAChangedFilePaysNothing`
