# A member that has lost thousands of pieces takes minutes to rebuild them

**Gone with edition 3,** in which members repair nothing. What follows is of version 2.

**Showed.** On real processes, a member with 1,800 pieces came back on an empty disk. After 30 s it had 62% of them (P30).

**Found by** the tester of ballots, by reading, in the fourth session.

**Cause.** A gateway rebuilt 32 pieces a second for one operator, whatever their size, and each batch is a piece. A poll whose 50,000 voters come one by one gives a member of 6 of 11 some 27,000.

**Fix.** It now rebuilds 128 a second, so long as they have no more ballots than 32 full batches. The 1,800 pieces then took 9 s.

**Cost.** One operator can have the replicas read four times as often. The limit for all operators together, which they share evenly, is as it was.

**Still open.** Over about 4,000 pieces take more than 30 s, and 27,000 take three and a half minutes. No rate can keep the promise for those: they are 300 MB,
which is over 80 Mbit/s for 30 s, on a link that need carry only half a megabit.

**Test.** `go test ./internal/node/gateway/members -run SmallBatches`, and on real processes `HEAVY=1 go test ./internal/node/operator -run LostThousandsOfPieces`. `TestBugAMemberThatLostTensOfThousandsOfPiecesIsRepairedLate` is expected to fail.
