# A scale of 0 to 10 reported its mean one too high

**Found by.** An independent test of version 4.0.

**Showed.** With the steps typed as 0 to 10, answers of 10, 8, 6 and 0 gave a mean of 7 and a median of 8. Voters saw "Rate from 1 to 11".

**Cause.** Labels were only words, and a labelled scale counted from 1, even when its labels were numbers.

**Fix.** In the console, a poll's file and the command, a scale with no `min` counts from where its labels' numbers agree that it begins (`organising.FirstStep`). There and in both libraries, a scale of numbers that would count as other numbers, such as -2 to 2 or 5 down to 1, is refused unpaid (`CheckScale`). A label that repeats its step's number is shown once.

**Cost.** Those scales must be renumbered or worded. A poll that is already launched keeps its steps and its figures, and shows each as "1 (0)".

**Not chosen.** Shifting the figures when a result is read would mend old polls too, but would make one archive give two results, by the version that reads it.

**Tests.** `TestAScaleFromZeroCountsFromZero`, and the cases in `organising/testdata/scales.json`, which Go and JavaScript both read.
