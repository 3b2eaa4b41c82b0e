# A replica could not start on a full disk

**Found by.** The journal, under [full disks](../parties.md#full-disks).

**Showed.** It exited at once, and again at each start. A sync that found no room also ended it. One that was waiting for room took 10 s to stop, and then exited with an error.

**Cause.** Opening the database writes out its log, and only a running replica waited for room. Nothing could end that wait.

**Fix.** Writes wait for room from the first, until the replica is told to stop. Its log and `/readyz` say why. Any other want of room, in a sync or in the keys folder, has the process start itself afresh after 2 s.
A failed sync is still never tried again: the new process goes through the gate, as after a crash.

**Measured.** Four real replicas, each on a full tmpfs, were killed or stopped three times over. In three runs each waited, a stop took under 0.05 s while it waited to start, and all were ready 0.8 to 1.2 s after room came. With `ENOSPC` injected into its syncs for some 8 s, a replica came back by itself, three times of three.

**Still open.** A replica that waits to start gives no results, so the runbook still says not to restart a full one. A file of ballast, freed at such a start, was not built. It must cover the log's replay, up to 128 MB, and whatever filled the disk can take it first. `TestBugAReplicaThatStartsOnAFullDiskGivesNoResults` is expected to fail.

**Test.** `TestAStartOnAFullDiskWaitsForRoom`, `TestAStartThatWaitsForRoomCanBeStopped`, `TestAReplicaThatWaitsForRoomStopsWithoutIt`, `TestAReplicaThatLacksRoomSaysSoAndStopsCleanly`.
