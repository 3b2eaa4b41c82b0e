# A replica that restarts while another is down may wait for it (open)

**Mended at 3 of 4 and 4 of 6** for one restart, by [fences](../fences.md). It stays wherever under half are left open. [The machine's memory](../memory-across-restarts.md) was tried for that, lost confirmed data, and was undone.

**Showed.** With every disk good and Q replicas running, nothing commits: at 2 of 3 and 3 of 4 with one down and one restarted, at 4 of 5 with two restarted, and at 5 of
7 with two down and two restarted, or one and three.

**Cause.** The gate wanted to hear all the others, or a majority of others that are open. A replica cannot tell its own disk from an older copy of it.

**Fix.** For the rest, none is safe. Take three replicas, with b down and a restarted. Either a's disk is good, or it is from before an entry that only a and b stored, and that was
confirmed. Both a and c hold the same bytes in the two cases, so whatever opens in the first loses that entry in the second. A counter in the keys folder would tell them
apart only until a whole machine is restored, and would then trade lost data for time. So it was not built.

Nor may a majority with no leader open the gate. Its old leader may be alive, out of reach, and hold an acknowledgement that the newcomer has forgotten; one more would commit
that entry. Only an entry that commits after the newcomer's start rules that out. So a fault during an election leaves it shut: seed 20233 of the simulation, with long faults.

**Cost.** The ledger waits until the other replica is back, replaced or barred. The documents had said that five replicas do not stop.

**Test.** `STRICT=1 go test ./internal/node/ledger/replica/core -run TestBugRestartsWithGoodDisksStopTheLedger` fails, as expected. `TestARestoredDiskLooksLikeAGoodOne`
plays the two cases. `TestAReplicaPassesTheGateOfAMajorityWithNoLeader`, in the simulation, has the election, and now passes.
