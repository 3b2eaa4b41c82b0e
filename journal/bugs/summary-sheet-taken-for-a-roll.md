# A summary of members by address is taken for a second roll

**Found by.** An independent test of the last fixes, on real processes.

**Showed.** A workbook whose second sheet is headed "Branch, Address, Members" is refused, though version 3.0 read it. So are "Building, Street address, Owners" and "Action, Owner, Web address".

**Cause.** Since [postal sheets are doubted](three-small-misreadings.md), `nameHeading` takes such words for the heading of names, even in the plural and over counts.

**Not mended.** Leaving plurals out would drop a real sheet of "Members, Address" in silence, which is worse than asking for `--first-sheet`. A mend should read the cells below. No mend was tried, since no time was left for an independent test of one.

**Test.** `TestBugASummaryOfMembersByAddressPassesForASecondRoll` in internal/organiser/roll is expected to fail.
