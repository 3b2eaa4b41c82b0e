# Two limits on a receipt are missed by up to a fifth of a second

**Open** after an outage. From edition 3 no receipt waits for a member.

**Showed.** In the simulation. With nobody in line and no distance, a receipt took 34 ms, and may take 30. After an outage of all seven replicas, the last took up to 1.70 s in 3 of 1,000 draws, and may take 1.5. No promise is broken.
With the two calls that the limits leave out (`Schedule.Warm`), at 80 ms a poll's first receipt took 0.49 s of 0.47, and the tally in a rolling restart 2.08 s of 2.

**Cause.** A member with one processor finishes an anchor, of 40 ms, before it looks at a batch. After an outage, [two gateways' batches clash](clashes-after-an-outage.md).

**Fix tried.** For the first, none. An anchor cannot be interrupted, so a batch would need a second slot on the one processor, and in an overload the two would then slow each other. For the second, a split that [was not safe](certificate-given-up-on-a-word.md).
In the slowest draw, one gateway's batch was refused three times while another had some of the same ballots counted. To avoid that, gateways would have to agree on who takes a ballot, or wait longer for each other when one is dead. Both are worse than 0.2 s.

**Test.** `HEAVY=1 STRICT=1 go test ./internal/lab/sim -run TestBugTheLastReceipt`, which is expected to fail.
`TestLimitsWithNobodyInLine` has the limit as it always was, which its own seeds meet.
