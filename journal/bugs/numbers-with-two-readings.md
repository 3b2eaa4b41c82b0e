# A quorum of `1.000` was 1, and 12,000 shares were 12

**Found by.** An independent test of plain use.

**Showed.** Three voters of 2,000 met a quorum. With `--weight-decimals 4`, 1,750 shares beat 66,000. `--funds 0150000` gave 53,248. A close in an hour that the clocks skip moved to the day before.

**Cause.** Quorums, single weights, integer flags and times each had a reader of their own, and each guessed. Asking for three decimals made either mark a decimal one.

**Fix.** `roll.ParseWeight` reads every weight that stands alone, and refuses two readings. `--decimal-mark` decides for a roll. Flags are in base ten. A time that the clocks skip or repeat is refused.

**Cost.** Some rolls [need the new flag](three-decimals-were-skipped.md). Flags take no hexadecimal.

**Test.** `TestWeightsWithDecimals`, the cases of `ParseTime` in `plan_test.go`, `internal/cli/testdata/readings.txtar`
