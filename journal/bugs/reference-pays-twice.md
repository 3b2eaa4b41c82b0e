# One `--reference` paid for two polls

**Found by.** An independent test of the clients.

**Showed.** `poll create --reference` was killed after paying. The roll gained a row, and the same command paid again. `roll create` did so with no reference too.

**Cause.** A payment's file is named for all that is asked, the roll included.

**Fix.** A claim, named for the reference alone, holds its payment's name. If that payment was made, any other is refused unpaid. Each kind of payment, payee and extended poll has references of its own. `roll create` refuses while an earlier one is unfinished. Renaming the payments themselves was rejected, since 3.0's would not have been found.

**Cost.** One more file for each reference. One that 3.0 used gets its claim only when its command is next run unchanged.

**Test.** `TestARerunWithAChangedFilePaysNothing`
