# Commas beside a currency sign are misjudged

**Found by.** An independent test of the last fixes, on real processes.

**Showed.** `options: [1,50 €, 2,75 €]` gives four options, as it did before. `[$10,20,50]` and `[$50-100,100-200]` are refused, though version 3.0 read them.

**Cause.** In [the check of split numbers](three-small-misreadings.md), `oneNumber` knows a decimal comma only after a sign, and `twoNumbers` excuses only bare numbers.

**Not mended.** Excusing a sign would let `[€1,500,€2,750]` be split again. Both earlier changes of these patterns refused some sound lists. No mend was tried, since no time was left for an independent test of one.

**Test.** `TestBugCommasBesideACurrencySignAreMisjudged` in internal/cli is expected to fail.

## Mended in version 4

The guess is gone, with the tests that are named above: [the organiser now states it](../stating-not-guessing.md).
