# An organiser could fill a gateway's line, and shut other polls' voters out

**Showed.** With no seat, five polls left one place of 64 to everybody else: by an over-weight ballot in a batch, or by a voter number that
members had no more room for. One slow seat did the same. With a seat on 130 polls, an organiser left a poll of 7 in 11 no place at all.
Late ballots of other polls kept a voter from a receipt, and counted ballots that were sent again put a false warning on a result.

**Cause.** Places that do not move are never given back, and nothing was kept for a poll that came later. Copies stood by, unchecked, for as
long as a batch was stuck or the gateway seemed slow.

**Fix.** Every poll is sure of some places on top of the line, whatever keeps the others still: 32, or 4,096/n for the nth poll that needs
them, and never none. Late ballots and repeats have a reserve of their own. Copies stand by only while half the line is free, unless the
gateway is short of processors. A voter number that members have no room for is refused before it is in line. Nobody is evicted. A release
counts voters who were turned away and are not known to have got in since.

**Cost.** With 10,000 polls that stand still the reserves hold about 36,000 more ballots, by arithmetic. A fragile poll that is down to its
reserve takes only so many ballots at a time, so in a rush its voters must send again.

**Test.** `go test ./internal/node/gateway -run TestBugAnOrganiserWithNoSeat`, and in `line/room_test.go`: `TestBugPollsThatStandStill…`,
`TestBugAnotherOrganisers…`, `TestBugOneSlowSeat…`, `TestBugLateBallotsOfOtherPolls…`, `TestBugCountedBallotsThatAnybody…` and
`TestEveryPollHasAPlaceHoweverManyStandStill`.

[That short line](still-polls-shorten-a-line.md) and [the false warning](counted-ballots-turned-away.md) have since been mended.
