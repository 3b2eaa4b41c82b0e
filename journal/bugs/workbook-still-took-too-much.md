# A workbook of 1 KB still took 712 MiB

**Showed.** `roll check` peaked at 712 MiB on a workbook that used one long text in 95 rows, and printed 300 MB. One of 94 KB with 400,000 bad rows took 387 MiB.
One with 60 very deep paths took 366 MiB, and one with 600,000 empty parts 320 MiB.

**Cause.** [The first fix](tiny-workbook.md) bounded the cells. It left out what comes before and after them: the archive's list of parts, the voters, and
the problems, each of which quoted its whole cell at up to four times the length.

**Fix.** The list of parts may have 512 KB. A problem quotes 100 letters of a cell, and past 50,000 problems the file is refused as a whole.
The bound on cells now counts a row's voter, and the copies of a long text.

**Cost.** A workbook can have about 200,000 rows of four short cells, where it was twice that. The error says to save it as CSV.

**Test.** `go test ./internal/organiser/roll -run 'TestAWorkbookWithAVastListOfParts|TestAWorkbooksProblems'`.
