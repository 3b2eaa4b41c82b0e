# Review: final refusals, the second edition, blame, and the charging of reads

**Attacked.** Every refusal that is marked as lasting was read against the writes that could outlive it; none can, while the disks hold. A five-replica network of version 2.0 was upgraded under load,
with kills, one replica taken back to the old build, an old and a new one wiped, and snapshots installed meanwhile: 25 of 25 polls completed, and no replica disputed a state. That was one run, at the toy profile.
The simulation ran those of 30,000 seeds that have a fault while the key is made, with all faults four times as long.

**Found and mended.** [Old disks undid a signed refusal](old-disks-undo-a-refusal.md). [Restarted gateways](restarted-gateway-reports-everybody.md) and [a poll's own](own-gateways-make-misses.md) could make misses.
[Two paths of refused writes](refused-writes-unpaid.md) were not charged. [A swamped ledger](swamped-ledger-blames-members.md) blamed members. [A seal waited a second](seal-waits-for-a-look-up.md) for a look-up,
which is why the limit after a total outage failed with another network id. Mended later: [a reset forgot refusals](reset-forgets-refusals.md).

**Seeds 6270, 6966, 13385 and 26898** were no fault of the product. The simulated network's least window is 1 ms, so it took requests 10 to 300 ms before their close. With one of 2 s all four are refused, which a test now holds.
Three other seeds of those long faults fail the checker, and were left. In 10482 a lone replica outlives every gateway and member, and blames nobody. In 20233 a failure comes 0.17 s late after an election.
In 20346 a member that a replica has lied to still has its seat 78 s after the poll's end; its pauses grow to a minute.

**Changed tests.**
- The newcomer's transfer is as strict, and now surely reaches the gateway that keeps the copy.
- The three scenarios keep their output, and also run unchanged in the first edition. `jobsInEveryStage` is only a fixture. `TestIDIsPinned` still pins a genesis of version 2.0.
- The checker's rule on a draw in the last second was looser than it had to be: it also excused a `KeyGenTimeout` that named live members. It now excuses only `LedgerUnavailable`.
- Thirteen tests were seen to fail with their fix taken out. Nothing failed when an outage's time was counted towards a miss; that now has a test.
  `TestBugOneLeaderHasKReplicasRefuse…` passes even if replicas sign every refusal, since it tests the count of Q; `TestRefusalsThatMayNotLastAreNeverSigned` catches that.
- The three heavy tests of strangers' reads passed once each. Two of them take over a minute.

**Not tried.** A replica that lies at the gate while others have lost their data. A real flood of members through other polls. `rush-4`, or any rush, with these changes. The capacity for batches against a run.
Strangers can still use up the ration of never-funded keys, which only delays a newcomer's refusal until its write expires.

**Flaky.** The new tests of replicas passed nine times each, three at once on three cores. With `-race -short` on a very crowded machine, `TestDensePollsStopEveryWatchForGood` once missed its 20 s,
though the watch was not refused. Alone with `-race` it passed twice, in 11 and 13 s. Its limit was left as it is.
