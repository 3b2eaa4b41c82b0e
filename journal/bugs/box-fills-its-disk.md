# A box filled its disk by compacting

**Found by.** An independent test of the core.

**Showed.** With 16 MiB free, a poll ended and left a segment half dead. The box copied the live half until no byte was left on its replica's disk, and never opened again. With another keeper off, 1,700 receipts got no tally.

**Cause.** Compaction asked for no room, and [a failed write shut the box](full-disk-shuts-a-box.md).

**Fix.** A segment is moved only if its live bytes are at most a quarter of what is free. To keep out of the reserve altogether would have stopped compaction just when it is most needed. One segment that cannot be moved or removed no longer holds up the rest.

**Test.** `TestBallotsAreMovedOnlyIntoAmpleRoom`, `TestAFullDiskIsRidOfDeadSegments`

**Cost.** With under 512 MiB free, some dead bytes wait until more of their segment dies.
