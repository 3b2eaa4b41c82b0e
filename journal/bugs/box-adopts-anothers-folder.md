# A box adopted another's folder whose stamp was damaged

**Found by.** A reading of the journal, and then an independent test.

**Showed.** A box of another shard, started on the folder by mistake, stamped it as its own. The right box then refused it. To the wrong one no row needs those ballots, so it would delete them once a later leaf came.

**Cause.** A damaged stamp counted as none.

**Fix.** The stamp is kept twice, and either speaks for the folder. So a box that has been handed over also still knows its folder, and gives its ballots. With both gone the folder is adopted as before, since its own box must be able to start.

**Test.** `TestDamageToAStampLeavesTheFolderItsOwners`
