# Nearly full boxes never freed expired ballots

**Found by** a tester of version 4.0.

**Showed.** A shard's disks were inside their reserve, and half of each held a poll whose retention had ended. Nothing was freed, and every request was refused as `NetworkFull`.

**Cause.** A box told the time only by leaves. With the shard out no poll is sold, so none came until some operator's key was freed, which can take a day.

**Fix.** A box that has less than a fifth of its disk free, or cannot write, asks each replica for the ledger's time before it tidies. It takes the latest that Q serving replicas have reached, which is as many as sign a leaf. That time only ends the retention of polls that the log shows to be final. A ballot that was never taken, or that a reset spared, still waits for a leaf: a bundle dated before its expiry may be yet to commit.

**Options not taken.** A leaf for the time needs a new edition. To ask always would add calls to every network for nothing.

**Cost.** One call to each replica every 5 s, from a box that is short of room.

**Test.** `TestNearlyFullDisksAreFreedWithNoLeafToShowTheTime` in `box`.
