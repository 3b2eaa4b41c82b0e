# Full disks and dead boxes hide results and receipts

**Found by** reading the journal, under [full disks](../parties.md#full-disks). Results and receipts [can now be read](results-and-receipts-could-not-be-read.md).

**Open.** No fix has been tried for what is left.

| Showed | Cause | What might mend it | Test |
|---|---|---|---|
| A replica does not start on a full disk. Replicas fill together, so restarts can leave none | Opening the database writes out its log, and only a running replica waits for room | Keep a file of ballast, and free it at such a start. The test's disk would then have to give that room back | `TestBugAReplicaCannotStartOnAFullDisk` |
