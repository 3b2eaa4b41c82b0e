# A replaced replica was ready while its box was empty

**Found by.** An independent test of version 4.0, by reading. It was then reproduced on whole nodes, on simulated time.

**Showed.** "Replace a replica" ends when `/readyz` says `ready`. The replica said so while its box lacked every ballot, so a keeper who went on to the next machine could wipe all copies.

**Cause.** `/readyz` left the box out, since a box is not level after any start until it has read its whole disk.

**Fix.** A new folder has the file `COPYING` until its box has first fetched all that it can. Until then its replica is not ready, over restarts too. The runbook also has keepers ask `doctor`, which covers boxes that run apart.

**Cost.** A replica with a new box is ready later. It serves meanwhile, as before.

**Test.** `TestReplicasThatAreReplacedInTurnKeepEveryBallot`.
