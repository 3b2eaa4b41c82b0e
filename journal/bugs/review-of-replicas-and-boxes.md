# A review of version 4.1's fixes to the replicas, the boxes and the reset

It was done on real processes, with four keepers of whom three sign, by somebody who had not written the fixes.

## Found

- [A moved or restored replica was ready while its box was an old copy](ready-with-an-old-box.md).
- [On slow disks, an early close cost more of a brief window](lenience-shortens-a-brief-window.md).

## What held

- **A leader beside a dead replica and a slow one** kept the lead in six runs, with syncs of 0.8 to 2 s, short and long windows, and all three disks slow.
- **Elections beside a slow disk** took at most 4 s in 22 kills and pauses, and every audit passed.
- **All disks slow,** with syncs of 1.1 to 3.5 s, or 4 s in the keys folder alone: no voter was lost, and nobody was named.
- **Full ext4 disks,** filled and freed under load, stopped no replica.
- **Replicas moved to empty machines,** and a newcomer's box on another keeper's folder, lost no ballot.
- **A reset from a copy made before the upgrade** opened.

The end of retentions on nearly full boxes, and `doctor`, were only read.

## Leads

- With two replicas on 4.0, three elections of 20 beside a slow disk had no leader when the test gave up, after a minute. With all four on 4.0 the longest of seven took 46 s. Pre-votes that go at once may let old candidates void terms sooner. No ballot was lost.
- A write of the log takes two syncs, and may wait behind another. So from about 1.3 s a sync, replicas say by turns that their disks hang, as in 4.0.
- By reading, a new box counts as copied without version 2's batches. `doctor` does wait for those.
- By reading, a replica whose box takes over another keeper's folder is ready at once, if its own folders are the originals. `handover finish` does wait.
- In one run with replicas of both versions, one was found dead after a kill or a pause, with nothing in its log. It was not traced, and did not repeat in four more runs.
