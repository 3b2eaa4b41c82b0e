# A leaver with a full disk never said that it had handed over

**Found by.** A lead, by reading, of an independent test of the operator's and keeper's tools.

**Showed.** On simulated time, a leaver that could not write to its keys folder stayed bound to keep version 2's pieces, which holds its stake.

**Cause.** It learnt that it was leaving only from a heartbeat's answer, and an operator with a full disk sends none.

**Fix.** While it holds its heartbeats back, it reads its own record each time that it inspects the folder.

**Cost.** A few reads of the ledger a minute, from such an operator.

**Test.** `TestALeaverWhoseDiskIsFullStillHandsOver`.
