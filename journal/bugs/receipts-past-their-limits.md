# Two limits on a receipt are missed by under a tenth of a second

**Open.**

**Showed.** In the simulation. With nobody in line and no distance, a receipt took 31 ms, and may take 30. After an outage of all seven replicas, the last took up to 1.58 s in 4 of 600 draws, and may take 1.5. No promise is broken.

**Cause.** A member with one processor finishes an anchor, of 40 ms, before it looks at a batch. After an outage, [two gateways' batches clash](clashes-after-an-outage.md).

**Fix tried.** For the first, none: every simulated member had been given a second processor, which changed all the workloads, and that is undone. For the second, a split that [was not safe](certificate-given-up-on-a-word.md).

**Test.** `HEAVY=1 STRICT=1 go test ./internal/lab/sim -run 'TestBugAReceiptWaits|TestBugTheLastReceipt'`, which are expected to fail.
`TestLimitsWithNobodyInLine` holds members with two processors to the limit, and those with one to the limit plus an anchor.
