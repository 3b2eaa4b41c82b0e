# One mistyped weight had the others' thousands read as decimals

**Found by.** An independent test of the organiser's tools, on real processes.

**Showed.** Twenty holders had `25,000`, ten had `350`, and one had `1234,567` for 1,234,567. The poll was paid for with 25,000 counted as 25, and the larger side lost. One `1.20` did the same to `12.345`, `7.891` and `12.000`.

**Cause.** One row that showed a decimal mark decided for all. If it had three decimals, it also overruled any number of padded rows.

**First fix.** One row decides for several only if no slip in thousands could have made it: its whole part is 0, or is grouped by spaces or apostrophes. Only such a row overrules padded ones.

**Cost.** A few more rolls with true decimals need `--decimal-mark`.

**Test.** `TestWeightsWithDecimals` in internal/organiser/roll.

## The second fix

An independent test of the first fix found that it refused files which version 3.0 read rightly: `12.5 33.333 20.834`, `1.25 1.125 2.375`, and a column with three fixed decimals. Two typos could also still decide for all.

The rows that show a mark are now weighed against three signs of thousands: padded weights such as `25,000`, whole ones such as `350`, and a mark that is unusual with the file's separator. The last is no sign if some weight has one decimal. One row yields to one sign. Up to three rows, or one for every twenty in doubt, yield to two signs. If padding is the only sign, each row such as `1234.567` answers for two padded ones. These thresholds are our judgement, since we have no collection of real rolls.

**Cost.** True decimals with those signs need `--decimal-mark`, as `12.5 33.333 20.834 350` does. A spreadsheet that took 12.500 for a decimal writes the same file.

**Test.** `TestPlainDecimalsAreToldFromMistypedThousands`.

## What is left

Mistyped thousands with too few signs are read as decimals. `12.345 7.891 23.456 1.23 4.56` is also a sound file, so refusing it would refuse those that the second fix lets in. With no sign at all, one typo is enough, which the first fix refused. `TestBugMistypedThousandsThatLookLikeDecimalsDivideTheRest` is expected to fail.

## Mended in version 4

The scoring is gone: [the organiser now states the mark](../stating-not-guessing.md#the-decimal-mark). `TestNoRowSettlesTheDecimalMarkOfAnother` has all of these files.
