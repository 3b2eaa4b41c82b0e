# A tiny workbook took gigabytes

**Showed.** A workbook of 8 KB, with two million empty cells in one row, took 1,496 MB.

**Cause.** The cells were counted only after the whole sheet was decoded.

**Fix.** Rows and shared texts are decoded one at a time. Each may have 512 KB, nesting is bounded, and all that is kept may take 80 MB, in which a
shared text counts at each use.

**Cost.** A workbook with more than about two million filled cells is refused, and must be saved as CSV.

**Test.** These fail on version 2.0:

    go test ./internal/organiser/roll -run 'TestATinyWorkbookTakesGigabytes|TestHostileWorkbooks'
