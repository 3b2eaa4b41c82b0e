# A member that started beside a silent replica gave no share for 5 s

**Found by** an independent test of version 4.0, on real processes.

**Showed.** Two replicas of seven were frozen, and a poll's members were each on for 5.2 s of its decryption window. Four polls of nine failed as `DecryptionTimeout`, and named members who had been live. Members who asked a frozen replica first took 5.1 to 6.4 s, and the rest 0.5 to 1.4.

**Cause.** Every call probes a replica that keeps it waiting, but for `findLeader` and a watch's beginning, which are pinned to one. So nothing was learnt until a keepalive was overdue, after 4 s.

**Fix.** Both now have their replica probed after a quarter of a second. A watch already leaves one that fails a probe for another that passes. That also helps a watch that moves from one silent replica to the next.

**Not chosen.** To ask all replicas at a start multiplies the handshakes of thousands that start together. And a far member watches another replica than the one that answered, if that is the leader.

**Cost.** One more request, on the same connection, from a member whose replica is slow to answer. Each further silent replica still costs 0.6 s.

**Test.** `TestAMemberThatStartsBesideSilentReplicasGivesItsShareInTime`.
