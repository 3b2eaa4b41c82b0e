# Replicas of 4.0 voided election after election beside a slow disk

**Found by.** [A review of version 4.1's fixes](review-of-replicas-and-boxes.md#leads), on real processes.

**Showed.** Two replicas of four ran 4.0, one follower's syncs took 0.9 s, and the leader was killed. Three elections of 20 had no leader after a minute. We saw none after 45 s and 19 terms, when the slow one was the upgraded one.

**Cause.** A candidate of 4.0 stands again before a slow disk has written its vote, and so cannot win. The slow replica could, since the others vote at once. But it was always writing a vote for one of them, and then gave the next its pre-vote.

**Fix.** A pong says whether its sender keeps its term. A replica that has voted twice for peers that do not, with no leader since, gives those no pre-vote for 20 s, unless their log is longer. It then stands itself.
In simulation 130 elections of 400 had no leader after 30 s, and now none. Eight real elections took 3.3 to 8.3 s, and the two with that mix of versions 8.1 and 8.3.

**Cost.** None once every replica is upgraded. Until then, an upgraded replica that is needed for a majority and cannot win can hold an election up for 20 s, after two have failed.

**Test.** `TestALeaderIsElectedBesideASlowDiskInTheMiddleOfAnUpgrade`.
