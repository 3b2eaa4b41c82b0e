# After a gateway's restart, an organiser with no seat could fill its line again

**Showed.** In a model, 18 polls with the default threshold, each with a ballot that members had no room for, left another poll 32 places of the 8,192 that it is promised.

**Cause.** A gateway keeps out the voter numbers that have used up their room at the members, but only those that this process has seen do it.
Sixteen others stop a poll's batches for good, and its ballots then kept places that were meant for polls that move.

**Fix.** Once so many members refuse a lone ballot for want of room that it cannot be certified, its poll counts as fragile, and shares that half of the line.
Nobody is evicted, since that refusal has no proof.

**Cost.** Places that such a poll took before the first refusal stay taken. Members who could stop a poll anyway can now shorten its line.

**Test.** `go test ./internal/node/gateway/line -run TestPollsThatMembersHaveNoRoomForLeaveHalfTheLine`
