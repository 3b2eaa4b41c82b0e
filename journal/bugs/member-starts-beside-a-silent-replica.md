# A member that starts beside a silent replica gives no share for 5 s

**Found by.** An independent test of version 4.0, on real processes.

**Showed.** Two replicas of seven were frozen, and a poll's members were each on for 5.2 s of its decryption window. Four polls of nine failed as `DecryptionTimeout`, and named members who had been live. Members who asked a frozen replica first took 5.1 to 6.4 s, and the rest 0.5 to 1.4.

**Cause.** `findLeader` asks one replica, and learns nothing from its silence. The watch then begins at that same one, waits 3.5 s for a keepalive, and probes the others one by one.

**Open.** No fix has been tried. The first contact could be a hedged call over all replicas, with the watch at whichever answers.

**Test.** `TestBugAMemberThatStartsBesideSilentReplicasGivesNoShareInTime`, which is expected to fail.
