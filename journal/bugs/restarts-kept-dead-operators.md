# Replicas that restarted kept dead operators in the draw

**Found by** an independent test of clients' histories.

**Showed.** Five of 16 operators died, and two of three replicas were restarted 25 and 35 s later. At 55 s a new committee of 11 had three to five of the dead.

**Cause.** It takes k replicas that have each listened for all of the last 30 s, and every restart began that again.

**Fix.** Replicas tell all their peers whom they find silent. One that has listened for only 15 s attests those whom it has not heard, and whom a peer names.
A first try let a new leader propose its peers' silences without one of its own. That changed nothing: k is 2, and only one replica had not restarted.

**Cost.** Just after an honest replica's restart, a lying one can have an operator marked away that has been silent for 15 s. Its next heartbeat brings it back. If every replica restarts, the 30 s still begin again.

**Test.** `TestLeadersThatRestartKeepNoDeadOperatorInTheDraw`, in `internal/lab/bubble`.
