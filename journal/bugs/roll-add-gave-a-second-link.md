# `roll add` gave a member a second link, unasked

**Found by.** An independent test of the organiser's tools, on real processes.

**Showed.** `roll add` was given the whole present list, with one member's name under a second address too. It was also given a member's address in a mail program's quotes. Both got second links, and two members outvoted three.

**Cause.** Newcomers were compared with the members whom a file named only if it was a whole roll. Quotes were seen through only within one file.

**Fix.** Newcomers are compared with every member, on a standing roll and on a poll's own. Addresses are compared without their quotes or full-width letters.

**Cost.** More additions take `--different-people`.

**Test.** `TestAnAdditionThatRepeatsAMemberIsAskedAbout` in internal/organiser.

## Former addresses

An independent test of the fix corrected a member's address, and added the former one in quotes. Both links voted, since former addresses were still looked up as written. Both sides of that comparison now lose their quotes. The store is unchanged, and each addition reads through its former addresses once.

**Test.** `TestAFormerAddressIsKnownWithOrWithoutQuotes` in internal/organiser.
