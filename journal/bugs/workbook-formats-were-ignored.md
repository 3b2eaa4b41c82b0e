# A workbook's number formats were ignored

**Found** by an independent test of version 4.0.

**Showed.** A ZIP code that Excel shows as `02134` was printed on the letter as `2134`. Member `M-0040` became `40`, so nobody could be named by the number on their card, and the same sheet saved as CSV did not match.

**Cause.** The reader applied only formats of dates.

**Fix.** Every cell is read as it is shown, and a weight as it is stored. A fraction, or a number shown in thousands, is refused in a column that is read.

A roll from 4.0 has member `40` and ward `3`. Read anew, its own file would end every link, and a restored draft would derive another registrar and pay again. So a roll notes that it was read as shown. One without that note keeps the stored numbers, names and groups, and gets only its postal addresses and other columns as shown.

**Options.** Taking for each cell whichever spelling the roll has needs no note, but fails for a group that was merged or has emptied. The usual library costs every node 1.7 MB.

**Cost.** An older roll's member is still `40`. Marks are shown as in English, since a workbook does not say its locale.

**Tests.** `TestAWorkbooksCellsAreReadAsTheyAreShown`, `TestAnOlderRollKeepsItsNumbersAndGroups`.
