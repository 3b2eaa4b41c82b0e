# A network sold more batches than its ledger could take

**Showed.** The ledger collapsed at some 3,000 batches a second, which 500 polls of ten ballots a second make. A network founded by the runbook had no capacity, and `capacity` counts only ballots at a close.

**Cause.** The ledger pays by the batch, and no setting counted batches.

**Fix.** A new setting, `batch-capacity`. The rules reckon each poll's batches while it is open and at its close, and refuse a request as `NetworkFull` if the sum would at any time
be over it. The runbook founds a network with both capacities, and says how to choose them. The flags' defaults, and so the lab's networks, stay unlimited.

**Cost.** It needs the second edition. With 5,000 ballots a second, a poll of 50,000 needs 10 s between its close and its seal, and at most 30 such polls can close together however long their
windows are. The reckoning is a model, and has not been measured against a run: voters who all come at a poll's opening make more batches than it counts.
The runbook at first allowed five batches a second for each poll of a `rush` that had passed. By the rules' reckoning its 300 polls make about 710, so even half of that sold more than had been tried. It now says two.

**Test.** `TestRunbook` in `deploy` asks a network so founded for too many ballots and too many batches, and pays nothing. `go test ./internal/protocol/rules -run 'TestANetworkSellsNoMoreBatches|TestTheFirstEditionKnowsNoCapacity'`.
