# A new network never opened if most of its folders were copied

**Found by.** An adversarial review of the gate, on real processes.

**Showed.** After `found alone`, two of three folders were copied to their machines. The gate called them blank, and deleting their marks did not help.

**Cause.** Copies were excused only if all were copies. And a keys folder with no floor was marked again at every start.

**Fix.** Copies are excused too while no replica has seen an election, and none is blank, barred or declared old. A keys folder notes which data it was marked for, so a mark that is withdrawn stays so.

**Cost.** If one replica has never run, and all the others are put back from copies of the founding, that looks the same. It [must be declared](undeclared-snapshot.md), like a restore of all.

**Test.** `TestCopiesCountAsBlankOnlyOnceTheNetworkMayHaveRun` and `TestAMarkOnKeysWithNoFloorCanBeWithdrawn`.
