# `--skip-bad-rows` left out every member who weighed 2.500

**Found by.** An independent test of the clients, after the first mends.

**Showed.** A command of version 3.0, with `--weight-decimals 3 --skip-bad-rows --json`, issued 6 passes of 11 and said nothing. A motion was carried by 6 to 12.5.

**Cause.** [An earlier mend](numbers-with-two-readings.md) stopped taking that flag as a word on the decimal mark. An unclear mark was a fault of the row, so it could be skipped.

**Fix.** An unclear mark is a doubt, and no doubt is skipped. Three decimals are read with no new flag if three things agree: the organiser asked for that many, the mark goes with the file's separator, and the whole weights do not suggest thousands.
Always wanting `--decimal-mark` would have stopped sound scripts. The flag alone is what read 12,000 as 12.

**Cost.** Where every fraction is like `2.500`, a file with tabs, or with semicolons and points, needs `--decimal-mark`. A file with commas whose every weight has a thousands point is still read as decimals, if three are asked for; the shares keep their proportions.

**Test.** `TestThreeDecimalsAreReadOnlyWhereNothingSuggestsThousands`, `internal/cli/testdata/readings.txtar`
