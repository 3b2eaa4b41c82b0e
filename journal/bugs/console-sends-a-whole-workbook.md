# A workbook of 1 KB took the console to 630 MiB

**Showed.** It used one long text in many cells. The console took it, and sent its page 180 to 280 MB.

**Cause.** [The bounds on reading](workbook-still-took-too-much.md) held. But the page is sent the first rows, the faulty ones and the groups, with every cell whole, and JSON has six bytes for a `<`.

**Fix.** It is sent 300 letters of a cell, 1 MiB of each list of rows, and a thousand groups. The launch still reads the whole file.
Those two workbooks now peak at 37 MiB, and the worst of thirteen, with 180,000 voters who each have a group of their own, at 226 MiB.
A later attack still took it to 349 MiB with 13 KB: 49,000 faults, each quoting a hundred letters that cannot be printed. So what is wrong with a row now counts towards its list's 1 MiB.

**Cost.** In a very long list of rows that are left out, the later ones show only their numbers.

**Test.** `go test ./internal/organiser -run TestAFilesLongCellsAreNotAllSentToThePage`, which fails without the fix.
