# One replica had live operators marked away

**Showed.** A replica said that it was swamped, and sat on the heartbeats that it was sent. Five of 16 operators that could reach every
replica were marked away.

**Cause.** An operator bears with a swamped replica for longer than a heartbeat lasts, and sent the same beat to it again and again. The
next replica's turn never came.

**Fix.** A beat gets three quarters of the interval, and beats keep to time, so each of k replicas has its turn within the away time.

**Cost.** A heartbeat that takes longer than that, 5.6 s at 5 of 7, is given up, and the next goes to another replica.

**Test.** `go test ./internal/lab/liar -run TestBugOneLiarHasLiveOperatorsMarkedAway`.
