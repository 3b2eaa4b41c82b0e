# A replica that had been replaced knew of no reset

**Showed.** A replica with a keys folder from before a reset, as an offline copy is, said for good that there had been none. So did one that had taken no part.
With more than n − Q such, operators never erase the keys of lost polls. If a gateway hears only such, a new poll can get the registrar of a lost one.

**Found by** a tester of operations, by reading.

**Cause.** Only `reset apply` wrote `keys/last-reset`.

**Fix.** A replica that knows of a reset tells its peers the time. Each moves its own note on to the latest time that k of them have reached, so one that is honest vouches for it. It never moves back.

**Cost.** A note of 8 bytes a second between replicas, once a network has been reset. Version 2.0 ignores it. A network in which every replica must sign has too few peers, so there the file must be copied, as the runbook says.

**Test.** `go test ./internal/node/ledger -run TestAReplacedReplicaLearnsOfAReset`
