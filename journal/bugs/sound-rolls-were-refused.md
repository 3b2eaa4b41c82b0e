# Rolls that version 3.0 read rightly were refused

**Found by.** An independent test of the clients, after the first mends.

**Showed.** `株式会社総合計画` was a row of totals, a postal address of three lines was swallowed rows, and `#ABC` an error. Of 180 honest rolls with weights of 1 to 3, 20 were doubted.

**Cause.** [The new checks](members-dropped-and-subtotals-admitted.md) had been tried mostly on bad files.

**Fix.** A sign for a total counts only at the start or end of a word. A comma with a space after it is prose, unless the first row is written so. An error ends in `!` or `?`, or is a known one. A subtotal needs a weight that is neither small nor common, or else five of them, or blocks that divide the whole roll. Beside a sheet with addresses, one with none must repeat its first heading, or two. None of 3,000 such honest rolls is doubted now.

**Cost.** One subtotal of 2 or 3 among members of weight 1, in an unknown language, is taken for a member.

**Test.** `TestASoundRollNeedsNoDecision`, `TestNotesAndSummariesBesideAddressesAreNoSecondRoll`, `TestSmallWeightsAreSeldomTakenForSubtotals`
