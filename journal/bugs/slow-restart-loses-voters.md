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

**Tried again in version 3,** after [the eighth outside check](../outside-check-8.md#findings). It stays open.

- *Is a start wasteful?* We guessed so, and it is not. Alone, a replica reads a small folder in 55 to 68 ms, and uses 0.25 s of a processor in its first second.
  Four that restarted on two cores, beside 12 operators, the gateways and the checker, had a leader after 1.0, 1.3 and 1.9 s, the last with one old disk. Those cores were 80 to 92% busy.
  The profile is flat: page faults 15%, handshakes 8%, opening stores 6%, compaction 4%. So on a crowded machine the time is that of waiting for a processor. The check's one read of 5.4 s did not come again. It was probably [a compaction](start-waited-for-a-compaction.md).
- *Elections were still voided on slow disks.* One with a quick disk canvassed again, and the slow ones granted that as soon as their votes were written. Or the candidate itself stood again, and dropped its votes.
  Now no pre-vote is given while a vote is being written or counted, and a candidate waits three times as long as its own took. In the failing test's seed 3, the lasting leader came after 1.8 s, not 6.0.
  Over 20 seeds, 116 voters were lost before, 103 with the first change and 83 with both. With writes of up to 0.8 s none is lost, before or after.
- A blank disk copies blobs [beside the log](gate-waits-for-a-failed-peer.md).
- Two more causes were found and mended later: [a gate copied expired blobs](gate-copies-expired-blobs.md), and [a handover restarted its replicas in series](handover-restarts-in-series.md).
- Not mended: while every replica is down, a gateway under the soak's load uses a fifth of a core, two fifths of that in dialling. On a shared machine that is taken from replicas that start.

**Cost.** After a split vote, the next campaign is later by as long as the vote took to write, and at most 0.8 s. A candidate's is later by three times that.

**Test.** `TestReplicasThatRestartOnSlowDisksLoseVoters` in `internal/lab/sim`, `TestSlowDisksElectALeaderAtTheFirstTry` and `TestAQuickDiskVoidsNoElection` in `replica/core`, and `go test ./internal/node/ledger/replica/store -run AStart`.
`TestBugReplicasThatRestartOnVerySlowDisksLoseVoters` is expected to fail.
