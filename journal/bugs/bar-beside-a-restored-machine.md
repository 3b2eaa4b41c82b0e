# A bar beside a restored machine lost confirmed ballots and money

**Found by.** A review of the design, and then an independent test of suspected losses.

**Showed.** At 2 of 3, one replica was down, one died, and the third was restored whole from a backup. The keepers barred the dead one. The ledger opened, a poll completed with 3 of 9 ballots that had receipts, and its audit passed. An empty disk in place of the bar does the same.

**Cause.** The gate counted barred and blank replicas, but could not see an old disk with an old floor.

**Fix.** A replica marks folders that are both copies, and counts as blank at the gate and as restored in a reset until it has caught up. [The decision](../restored-machines.md) has the other options.

**Cost.** One small file in the data folder. A restored replica is ready only once it has signed. A majority that is moved by copying at one time waits for its keepers. [A snapshot](undeclared-snapshot.md) must be declared.

**Test.** `go test ./internal/node/ledger/handover -run KeepsTheLedgerClosed`, and `TestBarsRestoresAndBlankDisksShareOneAllowance` in the core's simulation.
