# A member that has lost thousands of pieces takes minutes to rebuild them

**Showed.** On real processes, a member with 1,800 pieces came back on an empty disk. After 30 s it had 62% of them (P30).

**Found by** the tester of ballots, by reading, in the fourth session.

**Cause.** A gateway rebuilds 32 pieces a second for one operator, and each batch is a piece. A poll whose 50,000 voters come one by one gives a member of 6 of 11 some 27,000: by arithmetic, a quarter of an hour.

**Not fixed.** The rate keeps one operator from having a gateway and the other members upload for nothing, and each rebuild also costs a read of Q replicas.
Without it the promise would still be missed: those pieces are 300 MB, which is over 80 Mbit/s for 30 s, on a link that need carry only half a megabit. No other rate was tried.

**Test.** `HEAVY=1 go test ./internal/node/operator -run TestBugAMemberThatLostThousandsOfPiecesIsRepairedLate` is expected to fail.
