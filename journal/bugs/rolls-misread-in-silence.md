# A first row's weight of 1,200 was read as 1, and a workbook's escapes as part of an address

**Showed.** With no header, `ann@example.org,1,200` in the first row weighed 1. Excel's `ann@example.org_x000D_` was taken as an address. Leaving out a workbook's first row made faults of sound ones.

**Cause.** The first row is the measure of the others. A workbook writes control characters as `_xHHHH_`, which was not undone.

**Fix.** With no header, such a weight is refused in any row that is longer than another. Escapes are undone, and a workbook's new first row is widened.

**Cost.** None.

**Test.** `go test ./internal/organiser/roll -run 'TestAWeightWithACommaIsRefusedInTheFirstRowToo|TestAWorkbooksEscapes|TestLeavingOutAWorkbooks'`
