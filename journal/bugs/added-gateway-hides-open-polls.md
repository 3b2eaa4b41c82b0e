# An added gateway left open polls off its agenda

**Found by.** An independent test of the ballots' path.

**Showed.** A member was told that the roll had no open poll. Once a second opened, their vote went there.

**Cause.** A gateway looked for open polls only at its start, when it served none.

**Fix.** It looks again when the settings gain it.

**Cost.** It gives no agenda until Q replicas have listed the polls.

**Test.** `TestAnAddedGatewayListsThePollsThatWereOpen`
