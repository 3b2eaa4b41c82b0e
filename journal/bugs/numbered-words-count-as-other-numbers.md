# A scale from "5 Excellent" to "1 Poor" gave a mean of 1 for Excellent

**Found by** a tester of [the fix for scales from 0](scale-from-zero-counted-from-one.md).

**Showed.** Everybody chose "5 Excellent", and the result said "mean 1.00".

**Cause.** Only bare numbers were checked. Numbers with words set where a scale began, but were not refused if they ran downwards, began below 0, or differed from its `min`.

**Fix.** Labels that all begin with numbers that go up or down one by one are checked as bare numbers are, in Go and JavaScript. "1 day", "2 days" and "7 days" are still only words.

**Cost.** Such a scale must be turned round, renumbered or worded.

**Tests.** The cases in `organising/testdata/scales.json`.
