# Voters under a workbook's merged cell lost their group

**Showed.** Of three voters beside one merged cell "North", two were in no group.

**Found by** the fourth session's tester of clients, by reading.

**Cause.** A workbook has a merged cell's text only in its top row.

**Fix.** The column of groups is read as it is shown. No other is: a weight that stands beside two voters is not each one's.

**Cost.** A workbook's sheet is read twice. The filled cells count towards its bound on memory.

**Test.** `go test ./internal/organiser/roll -run TestAMergedCell`, which fails without the fix.
