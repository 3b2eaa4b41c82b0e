# A leader whose disk hung held batches for 5 s, and ballots in line were lost

**Showed.** In the outside check, `ONLY=hung-leader make blackbox`, the leader's syncs hang 40 ms before a close. Seals came about 5 s after
the close. Once, with G = 5 s, four ballots that were in line at two sound gateways were not counted.

**Cause.** A replica answers a batch when it has applied it, which waits for its own disk. It refuses, and fails probes, only once it is
stuck, at 5 s. A gateway too bore 5 s with a replica that passes probes. Meanwhile it could not release the poll, though the other replicas were committing.

**Fix.** A gateway's batch or look-up goes to a second replica as well after 1 s (`ledgerclient.BeforeSeal`, `hedge.Hasten`). Both were always safe to repeat.
It does not in a rush, while the leader is busy, while the ledger says that it is swamped, or after three slow answers in a row.

**Cost.** One more copy of a call that takes over 1 s when there is no sign of load. **Still open:** with such a sign the wait is 5 s as before,
as it is for all other writes. To cure that, a replica must say sooner that its disk hangs, without taking a slow disk for a hung one.

**Test.** `go test ./internal/net/ledgerclient -run 'HungLeader|LoadedLedger'`. `TestABatchLeavesAHungLeaderAfterASecond` takes 5 s of made-up time without the fix, and
`TestBugInARushABatchWaitsOutAHungLeader` is expected to fail. The outside check had six violations in 18 polls without the fix (overdue seals), and none in one run with it.
The loss of ballots did not recur in either run.
