# A box that came back damaged said that it was level

**Found by** an independent test of the ballot's path.

**Showed.** At 2 of 3, a box came back with one block zeroed. Every box said that it was level, so another's disk was replaced. A ballot with a receipt was gone for good.

**Cause.** A box was level by its index, and its first scrub came after 14 minutes. Damage to a ballot that was taken after the box's start never made it unlevel. One segment that could not be opened ended every scrub.

**Fix.** A box reads all its ballots at each start, unpaced, and is level only after that. Any damage that it finds moves its mark to the present, so it is unlevel until that is mended. A segment that cannot be opened counts as damaged.

**Cost.** A box is level only once its disk has been read, which for a large one is longer than the 10 s of before. That was not timed on a large disk. It takes ballots and signs totals meanwhile.

**Test.** `go test ./internal/node/box/... -run 'ReturnsDamaged|LevelOnlyBy|CannotBeOpened'`
