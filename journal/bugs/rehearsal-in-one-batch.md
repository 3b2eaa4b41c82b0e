# A gate applied a whole log in one batch

**Showed.** Where no floor vouches for [a gateway's checkpoint](../witnesses.md), a replica applies the log to see. After a reset without loss no floor does, and all but the source have the whole log since the last snapshot to apply. That was read into memory, and applied in one transaction.

| Entries | Log, as savepoints count it | Peak heap, beside the entries |
|---|--:|--:|
| 250,000 ticks | 67 MiB | 140 MiB |
| 20,000 transfers, each with a tick | 14 MiB | 100 MiB |

Savepoints are 64 MiB of log apart, or four times the state's size. At the second row's rate, a state of 150 MB could take the unit's 4 GB (computed, not run). The replica would then be killed at every start.

**Fix.** It makes a checkpoint of its database, which shares the files by hard links. It applies the log to that, a MiB at a time, and deletes it. A start deletes one that a crash has left.

**Rejected.** A replica with a long way to go could wait for the source's verdict. But a source that has opened, is waived or runs 3.1 gives none.

**Cost.** Room on the disk for what the log writes, until the check is over.

**Test.** `TestABlankReplicaRehearsesALongLogInSmallBatches`.

**A bug in that fix.** In one run of CI a replica stopped with a disk failure, since `db.scratch` was gone. Creating a manifest syncs its folder in the background, and only the manifest's `Sync` waited for that.
We infer that the copy's manifest gets no such call, so its folder could be deleted first. Closing a manifest now waits too: `TestAClosedManifestLeavesItsFolderFreeToDelete`.
