# A counted ballot was refused as over weight

**Showed.** When a look-up's answer came between those of two batches, a large holder's counted ballot was answered `OverWeight`. One
replica could do the same by leaving a leaf out.

**Cause.** The refusal joined an old answer, that the ballot was not counted, with a newer weight that already had it taken off. And an
absence has no proof.

**Fix.** Once the weight is proved, the gateway asks every replica about just the ballots that do not fit. It refuses them only if Q show
none of them spent. The question has at most 64 numbers, so no honest answer is cut off. The simulation's gateway does the same.

**Cost.** `OverWeight` comes one round trip later. With fewer than Q replicas in reach it waits; the ballot does not hold the poll
meanwhile.

**Test.** `go test ./internal/node/gateway/line -run
'TestBugACountedBallotIsRefusedAsOverWeight|TestOneReplicaCannotHaveACounted|TestAnAnswerThatDecides'`
