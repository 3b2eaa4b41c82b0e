# Restarted boxes forgot where a leaver's box was

**Found by.** An independent test, as a lead from reading. It was then shown on real nodes in simulated time.

**Showed.** A box had moved, and was then handed over. It came to have the only copy of some ballots. The others never asked it, and were never level.

**Cause.** A box learnt of moves and added shards in the era before only as it read those leaves. After a restart it had just that era's first settings.

**Fix.** The index keeps each amendment. Those that version 3.0 read are not there until the index is rebuilt.

**Test.** `TestRestartedBoxesStillKnowWhereALeaversIs`
