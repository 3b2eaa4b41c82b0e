# A lost register could not be made again from its own file

**Found by.** A tester of the fixes to [workbooks](workbook-formats-were-ignored.md) and [added-up rows](added-up-rows-lost-an-address.md), which had caused it.

**Showed.** A workbook shows member 40 as `M-0040`. With the register lost, `poll issue --first 0` refused the very file that a new poll began with, and `roll create --restore` the one that a roll of version 4.0 began with. Holdings whose address is in a later row did the same to an older poll or roll. A poll that began with no names still read `40`.

**Cause.** Only the register says which way its file was read. Without one, `poll issue` took the old way, and `roll create` the new.

**Fix.** A register that names nobody reads the file as it is shown. If the network's digest refuses that, it reads it as 4.0 did, and notes which way fitted. A rerun leaves that note alone.

**Cost.** A wrong file is read twice. A register that is made again from a CSV, which fits both ways, reads later workbooks as shown. A payment that 4.0 left unfinished for such a file is still refused as another request, so the changelog says to finish it first.

**Tests.** `TestAPollsLostRegisterIsMadeAgainFromItsFileAsEitherVersionReadIt`, `TestAnOlderRollIsRestoredFromTheFileThatItBeganWith`, `TestAPollThatBeganWithNoNamesReadsAWorkbookAsItIsShown`.
