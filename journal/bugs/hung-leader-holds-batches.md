# A leader whose disk hung held batches for 5 s, and ballots in line were lost

**Showed.** In the outside check, `ONLY=hung-leader make blackbox`, the leader's syncs hang 40 ms before a close. Seals came about 5 s after
the close. Once, with G = 5 s, four ballots that were in line at two sound gateways were not counted.

**Cause.** A replica answers a batch when it has applied it, which waits for its own disk. It refuses, and fails probes, only once it is
stuck, at 5 s. A gateway too bore 5 s with a replica that passes probes. Meanwhile it could not release the poll, though the other replicas were committing.

**Fix.** A gateway's batch or look-up goes to a second replica as well after 1 s (`ledgerclient.BeforeSeal`, `hedge.Hasten`). Both were always safe to repeat.
It does not in a rush, while the leader is busy, while the ledger says that it is swamped, or after three slow answers in a row.
For those cases the replica itself speaks. Once an entry that the others have committed has waited a second for its disk, it is *outpaced*, and answers its batches and look-ups
with `Unavailable`. A committed entry is durable on a majority, so disks that are all slow never send every caller away.

**Cost.** One more copy of a call that takes over 1 s when there is no sign of load, and of each batch that goes to an outpaced replica. Other writes [were mended later](hung-log-holds-writes.md).

**Test.** `go test ./internal/net/ledgerclient -run 'HungLeader|LoadedLedger'`, `go test ./internal/lab/sim -run LeaderWhoseDiskHangs`, and `go test ./internal/node/ledger/... -run 'TestBugInARushABatch|IsOutpaced'`.
`TestBugInARushABatchWaitsOutAHungLeader` had a fake replica, which would have passed it by fiat. It now hangs a real one's disk, and the core's test has the limit on time.
The simulation's test passes without the second fix too, so it guards only the outcome.
The outside check had six violations in 18 polls without the first fix (overdue seals), and none in one run with it, or in one with both.
