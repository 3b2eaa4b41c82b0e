# `vote` takes a standing roll for a poll

**Showed.** In [the seventh outside check](../outside-check-7.md), `quorumglass vote` with a pass of standing roll 1 said "there is no poll 1". Nothing was cast.

**Cause.** A pass of edition 3 names a roll. The command opens the poll with that number, which is right only for a poll's own roll, and cannot be told another. The Go client's `Vote` makes the same lookup.

**Open.** No fix has been tried. Both need to find the roll's open polls, and a way to name one.

**Test.** `STRICT=1 go test ./internal/cli -run TestBugVoteTakesAStandingRollForAPoll`.
