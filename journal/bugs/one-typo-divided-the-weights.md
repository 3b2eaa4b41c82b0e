# One mistyped weight had the others' thousands read as decimals

**Found by.** An independent test of the organiser's tools, on real processes.

**Showed.** Twenty holders had `25,000`, ten had `350`, and one had `1234,567` for 1,234,567. The poll was paid for with 25,000 counted as 25, and the larger side lost. One `1.20` did the same to `12.345`, `7.891` and `12.000`.

**Cause.** One row that showed a decimal mark decided for all. If it had three decimals, it also overruled any number of padded rows.

**Fix.** One row decides for several only if no slip in thousands could have made it: its whole part is 0, or is grouped by spaces or apostrophes. Only such a row overrules padded ones.

**Cost.** A few more rolls with true decimals need `--decimal-mark`.

**Not changed.** Two or more rows that show one mark still decide, unless more rows are padded. Such a file cannot be told from one of true decimals.

**Test.** `TestWeightsWithDecimals` in internal/organiser/roll.
