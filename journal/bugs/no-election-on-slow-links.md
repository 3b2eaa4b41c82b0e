# No election ended at round trips of 2 s

**Found by.** A review of jammed leaders, and then an independent test on real processes.

**Showed.** A sitting leader served at that distance. Once it was killed, the other two of three had no leader after 75 s.

**Cause.** Four timers took slow for dead. A campaign was begun again after at most 1.9 s, which voids its answers. Raft deposed a new leader that had no answer in 1.5 s. A pong slower than 1 s told nothing of the time, so a restarted replica never stamped. The gate gave a chunk of the log 3 s.

**Fix.** A peer answers in order, so its pongs show whether an answer is still on its way. Campaigns, a new leader and the gate wait while one is, up to a round trip of 10 s. A slow pong bounds its sender's clock. Scaling the timers by the measured round trip was not built: one pong from before a long pause would put an election off by that pause.

**Cost.** No timer changes at round trips of up to 300 ms.

**Test.** `TestFarReplicasElectALeader` kills the leader, and then all, at round trips of 0.7 to 5 s.
