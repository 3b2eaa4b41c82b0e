# A summary of members by address is taken for a second roll

**Found by.** An independent test of the last fixes, on real processes.

**Showed.** A workbook whose second sheet is headed "Branch, Address, Members" is refused, though version 3.0 read it. So are "Building, Street address, Owners" and "Action, Owner, Web address".

**Cause.** Since [postal sheets are doubted](three-small-misreadings.md), `nameHeading` takes such words for the heading of names, even in the plural and over counts.

**Fix.** Under a plural such as "Members", the cells below decide: counts are no people. A web address is no postal one. Leaving plurals out would have dropped a real sheet of "Members, Address" in silence.

**Cost.** A second sheet whose only sign of members is their plain numbers under "Members" is no longer asked about.

**Test.** `TestASummaryOfMembersByAddressIsNoSecondRoll`.
