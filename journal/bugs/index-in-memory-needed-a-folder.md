# A box with no index folder, on a disk that took none, gave nothing

**Found by.** An independent test of the mends on disks.

**Showed.** The box said "the index is unusable" over and over. With another box off, the poll failed.

**Cause.** Pebble asks for the free room of its folder, and reported the missing folder as a background error. The tests' disk answers for any path.

**Fix.** Once the store has stopped writing, a failure of that question is answered with the room in memory.

**Cost.** None.

**Test.** `TestAnIndexInMemoryNeedsNoFolder`.
