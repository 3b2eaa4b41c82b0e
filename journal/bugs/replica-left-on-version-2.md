# One replica that was left on version 2 kept the ledger closed

**Found by.** [The fourteenth outside check](../outside-check-14.md#the-alarms). P45 says that Q upgraded replicas are enough.

**Showed.** Three of four were upgraded, and waited at their gates for 53 s, until the fourth was.

**Cause.** Such a peer cannot say that it was restored, so its answer to the gate's poll was dropped. With none open, the gate needs every answer.
A second cause hid behind that, and showed only on the real programs: version 2 lists its blobs under another name, and the gate needs a list from each that answers.

**Fix.** Its term and log are taken, and it counts as blank and never open. It is sent nothing of raft, and nothing of raft is taken from it, until a process of it gives a status of the present kind. The gate also reads the old list of blobs.

**Measured** with the real 2.0 and 2.1, each at 2 of 3 and 3 of 4, with the old leader left behind. The others served 2.3 to 4.7 s after their start, and again after all were killed. A poll of version 2 completed with every receipt, and the last replica joined once it was upgraded.

**Not built.** To count it as barred. A review forked the ledger that way in 10 runs of 10: the old peer can have the only copy of a write, if one other disk is bad.

**Cost.** It uses up one of the bad disks that are allowed for. After a total outage the replicas wait a minute for a silent gateway, as beside any blank one.

**Test.** `TestTheOthersServeBesideAReplicaOfVersion2AndLoseNothing`, `TestAReplicaOfVersion30CountsAsBlank` and `TestTheGateCopiesBlobsFromPeersThatListThemAsVersion2Does`.
