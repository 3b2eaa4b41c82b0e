# `ReplicaFaulty` missed the first of five kinds of fault

**Showed.** A fresh replica served `replica_faults_total` for two kinds of seven. Prometheus sees no increase in a counter that appears at 1.

**Found by** a tester of operations, by reading.

**Cause.** A kind was any string, and a list elsewhere named those to start at zero.

**Fix.** The kinds are constants, with one table for the labels and the zeros. The other counters that alerts read have no labels, or already start at zero: an operator's failures, and a gateway's two answers.

**Cost.** Five more series for each replica.

**Test.** `go test ./internal/node/ledger -run TestEveryKindOfFaultIsCountedFromZero`
