# One death as a handover begins stops the ledger (open)

**Found by.** A reading of the documents, and then an independent test on real processes.

**Showed.** At 3 of 4, three of the new roster ran, and waited for the fourth.

**Cause.** Every replica restarts at a handover, and with none open the gate heard from all.

**Fix.** None. [The machine's memory](../memory-across-restarts.md) mended it from four replicas up, but lost confirmed data elsewhere, and was undone.

**Cost.** The ledger waits until the replica is back, or barred. Nothing is lost.

**Test.** `STRICT=1 go test ./internal/node/ledger/handover -run TestBugAStayerThatFallsSilentAsAnEraBeginsStopsTheLedger` fails, as expected.
