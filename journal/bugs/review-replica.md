# Review of the fixes to the replica, cosigning, the floor and the reset

**Found and mended,** each with a test that failed first:
[failed reads still cost the only copy](failed-reads-cost-the-snapshot.md), in three ways; [a plan trusted a floor whose replica ran on](floor-of-a-replica-that-ran-on.md);
[an outvoted replica served after a restart](outvoted-replica-forgets.md); [hung blobs kept other replicas out](hung-blobs-keep-a-peer-out.md);
[snapshots did not resume from version 2.0](snapshot-from-version-two.md); [a false part cost an honest peer its turn](false-part-blames-a-peer.md).

**Attacked, and held.**
- Real processes of version 2.0 and this one, mixed anew before each of the twelve faults of `TestProcessesUnderFaults`, at three and five replicas, twice. A third run went back after the second edition had begun, which is refused.
- The replica's simulations from seeds 7,000,000 and 9,100,000, and `lab/sim` from 5,000,001. The former never called `CaughtUp` or `SetAstray`. It does now, and no honest fault makes a rival.
- Applying that takes 0.3 to 6 s on every replica: at most 16 elections in two minutes, and writes go on. At 2 s and more, a third to four fifths of the time is marked as an outage. `TestOverloadEverywhereMakesNoElectionStorm`.
- A power cut at each write while a database is set aside and taken back. It may take two starts. `TestADatabaseThatCouldNotBeReadOutlastsAPowerCut`.
- By reading alone: the floor's entry under a liar, a reset and a restore; its four blocks; parity. `SNAPSHOT.agreed` stays until the next reset, but names one state that the keeper accepted, and no peer can write it.

**Left.** Each costs only time, or ends with the bar.
- A write in hand at a replica whose log hangs waits 5 s for its refusal, and may hold a seal up for as long. [Gateways now go round it](hung-leader-holds-batches.md), unless the ledger is loaded. [Mended since.](hung-log-holds-writes.md)
- A liar could space savepoints out to 34 minutes, which [has been mended](liar-spaces-out-savepoints.md). After a reset that lost entries it can stop the others with an old checkpoint, until it is barred.

**Changed tests.** All are as strict, or stricter.
- `TestAReplicaSignsNothingOffItsFloor`, `tear`, `TestOneFlippedBitLowersTheFloor` and the election storm's ask for more. `TestALiarFillsNoMemory` follows the new bound.
- The waits of a minute are for outcomes that never came. `TestALongOutageNeverEnds` writes the old build's rate, and another test holds the new one at zero.
- The swept key's test waits 25 sweeps in place of two. The split act changes only its staging.
- `TestAReplicaFetchesOnlyTheHistoryThatItLacks` failed two runs of three under load, since its link gave a resumed transfer more history. That is mended, and its checks are the same.
- `TestOneSoundCopyBringsANetworkBack` failed under load when a slow start came after another's floor, which a plan now refuses. Its keepers now all stop before any writes one.

**Not tried.** A starved rush on real processes. A whole run with `-race`: one was stopped at a load of over 200, with no race reported, after `TestALongOutageNeverEnds` had missed its 45 s.
