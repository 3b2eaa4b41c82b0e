# A data folder from before a loss never rejoined

**Found by.** An independent test of the operator's tools.

**Showed.** The replica said for ever that a peer contradicts an entry that it had applied.

**Cause.** Such a database was set aside only as the keys folder entered the new era.

**Fix.** The gate gives up a database that is from before a recorded loss, once the best log contradicts it. Setting every such database aside at the start would also hit one that is half copied.

**Cost.** None.

**Test.** `TestADataFolderFromBeforeALossRejoins`
