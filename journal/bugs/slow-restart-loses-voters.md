# Replicas that restart together can take over 2 s to serve, and voters in line are lost

**Showed.** In the outside check: replicas took 4 s on overfull cores, and 6.7 s with syncs of 200 to 460 ms, and ballots in line were lost.
In the simulation, with syncs of 0.25 to 0.5 s, a start 0.2 s before the close and G = 5 s, three draws of ten lost voters.

**Cause.** Two. A replica campaigned again after about 0.2 s, while the votes of the last campaign were still being written, so each election voided the one before.
And a start made up to 48 syncs one after another, 32 of them of small tables that the database writes as it opens.

**Fix.** No replica campaigns while its vote is being written, or for as long again. Tables are synced side by side, and the manifest that names them waits for all.
The keys folder is opened while the data folder is, and the gate does not write a vote that is on the disk already. Every promise is as durable as before.

Three real replicas, from their start until one is ready, with each sync delayed (one run each): 5.5 s before and 1.6 s after at 100 ms; 24.7 s and 4.4 s at 300 ms; 6.7 s after at 460 ms.

What is left is about 14 syncs in a row: nine of Pebble's, one of `PROMISES`, and two each for the vote and the first entry. Each must follow the one before, or is Pebble's to order.
A disk on which those outlast G makes [an outage that outlasts the seal](outage-that-outlasts-the-seal.md), so that much is still open.
Fewer syncs would only move that bound: a vote, an entry and a floor must each be durable before a receipt is given, one after another, and the deadline is hard.

**Cost.** After a split vote, the next campaign is later by as long as the vote took to write, and at most 0.8 s.

**Test.** `TestBugReplicasThatRestartOnSlowDisksLoseVoters` in `internal/lab/sim`, `TestSlowDisksElectALeaderAtTheFirstTry` in `replica/core`, and `go test ./internal/node/ledger/replica/store -run AStart`.
`TestBugReplicasThatRestartOnVerySlowDisksLoseVoters` is expected to fail.
