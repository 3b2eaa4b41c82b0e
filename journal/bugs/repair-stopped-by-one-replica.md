# One replica could stop a wiped member's repair

**Showed.** A wiped member first reached a replica that listed no polls for it. Sixty rounds later, with every replica in reach, it had
repaired nothing and reported nothing.

**Cause.** It asked one replica, once, which polls it had sat on.

**Fix.** It takes that list, and that of the polls entrusted to it, from Q replicas, and asks until they agree. Checks of a poll, and reads
of its own record, go round Q replicas and not k, since a lying leader can keep k - 1 honest ones behind.
A replica could also put a repair off for a day, by listing the batches without the member's signature. A list that does not bear out the
count of signed batches is now read again, with proofs.

**Cost.** An operator that starts calls every replica, twice. One that is wiped begins its repair only once Q are in reach.

**Test.** `go test ./internal/node/operator -run 'TestBugOneReplicaCannotStopARepairForGood|TestOneReplicaCannotPutARepairOff'`.
