# A workbook with a group for each voter took the console past 256 MiB

**Showed.** One of 150,000 voters took a running console to 325 MiB. From a fresh start it took 241 MiB, and one of 180,000 took 268. No poll can be made of either.

**Found by** [the breaking of the third review's fixes](review-3-break-console.md).

**Cause.** The bound on a workbook counts its cells and voters, and not its groups, each of which is in two maps and two lists.

**Fix.** A roll with over 10,000 groups is refused, with the advice to check the column. Those two now take 148 and 158 MiB.
The most that we could make a fresh console take is 211 MiB, with 145,000 long names and surnames. Each figure is one run, of an upload and three readings.

**Cost.** None: a poll has at most 256 groups. What a console holds for its other polls comes on top.

**Test.** `go test ./internal/organiser/roll -run TestAColumnWithFarTooManyGroupsIsRefused`, which fails without the fix.
