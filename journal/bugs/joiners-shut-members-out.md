# In the libraries, joiners shut out the first members, or counted as 1

**Found by.** Independent tests of the clients and of suspected bugs.

**Showed.** Four joined a roll of ten, three first members got `OverWeight`, and 6 to 8 was carried. A latecomer of under the mean weight did the same in JavaScript. Joiners of weight 3 counted as 1. Go's minimum counted members who had left.

**Cause.** Room was worked out three times, and only the command checked it.

**Fix.** `internal/net/client/room.go` has the sums for the tools and Go, and shared cases hold JavaScript to them. An enlargement is refused if an open poll could not count all who were ever in it, at their weights. Never inferring `unweighted` was rejected: a list without weights is how a program asks for one vote each on a weighted roll.

**Cost.** One listing of open polls for each enlargement. It is one gateway's word, and misses a poll that another program makes at that moment.

**Test.** `TestNobodyJoinsWhomAnOpenPollWouldNotCountInFull`, `TestTheModuleKeepsItsRollsRight`, `TestAPollHasTheSameRoomAsInGo`
