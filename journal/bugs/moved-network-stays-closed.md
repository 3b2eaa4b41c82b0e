# A network that was moved by copying stayed closed

**Found by.** Three tests that roll a network back, after [restored machines](../restored-machines.md) were first counted as lost disks.

**Showed.** A lone replica whose stopped folders had been copied never opened again. Nor did three that had all been copied.

**Cause.** A move and a restore both give files new births, and each copy counted as a blank disk.

**Fix.** [If every replica is a copy](../restored-machines.md#a-network-that-moves), and no keeper calls one old, none counts as blank.

**Cost.** A restore of every replica must be declared, like [a snapshot](undeclared-snapshot.md).

**Test.** `TestANetworkThatIsMovedByCopyingServes`, and `TestANetworkThatIsCopiedWholeOpens` in the core's simulation.
