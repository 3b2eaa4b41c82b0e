# `vote` takes a standing roll for a poll

**Showed.** In [the seventh outside check](../outside-check-7.md), `quorumglass vote` with a pass of standing roll 1 said "there is no poll 1". Nothing was cast.

**Cause.** A pass of edition 3 names a roll. The command opens the poll with that number, which is right only for a poll's own roll, and cannot be told another. The Go client's `Vote` makes the same lookup.

**Fix.** If no poll has that number, both take the roll's only open poll, from the joined lists of two gateways. `--poll` and `Ballot.Poll` name one. A file remembers the choice until the ballot has a verdict, so a command that is run again cannot vote on the next motion.

**Test.** `go test ./internal/cli -run StandingRoll`.
