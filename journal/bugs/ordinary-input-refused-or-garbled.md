# Ordinary input was refused or garbled

**Found by.** An independent test of plain use.

**Showed.** A workbook's 0.07 was "not a plain number". Folded YAML, a time with a `T`, and settings with a byte-order mark were refused. A pasted Arabic name had U+FFFD in the results. A `max-cost` of 12 million in cents was refused.

**Cause.** Stored digits were read as typed text, the other readers were too narrow, and every mark of direction was taken for an attack.

**Fix.** A workbook's numbers get the 15 digits that it shows. The readers take those forms. Marks of direction are kept and closed; only overrides are replaced.

**The limit on cost** was at first left, and [is mended apart](cost-above-a-billion.md).

**Cost.** None.

**Test.** `TestAWorkbooksNumbersAreReadAsTyped`, `TestMarksOfDirectionAreKeptAndEndWithTheirText`, `internal/cli/testdata/readings.txtar`
