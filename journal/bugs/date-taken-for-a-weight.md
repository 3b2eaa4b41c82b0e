# A workbook's date was taken for a weight

**Showed.** A spreadsheet makes a date of a typed `1/2`. `roll check` gave that voter the weight 46,389, and passed the roll. The same sheet as CSV was refused. The workbook was written by hand in that form.

**Found by** the tester u-clients (its fourth find).

**Cause.** A date is kept as a count of days, and the cell's style was not read.

**Fix.** A number in a style that shows a date or a time is read as that date, such as `2027-01-02`, which is no weight.
The tester v-clients then kept that reader busy for hours with one format of many open brackets, and had `#,##0 Stk` taken for a date. A format is now read in one pass, up to 1,024 bytes, and one with digits is no date.

**Cost.** A name or a group that is a date now reads as one, and not as its count of days. Only the first 2 MiB of a workbook's styles are read. A number in a style beyond them was still taken for a weight, as reading the fix showed. Such a workbook is now refused as too large, and must be saved as CSV.

**Test.** `go test ./internal/organiser/roll -run 'DateIsNoWeight|OddFormats|StyleIsBeyond'`. All fail without their fixes.
