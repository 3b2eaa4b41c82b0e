# One gateway chose the next voter number

**Showed.** By a false roll one gateway used up all spare links, gave an added voter the link of another, or had the command line sign "2 of 23 voted"
for a roll of four.

**Cause.** The roll in a poll's record is one gateway's word until the poll ends, and numbers were given out by it.

**Fix.** The console and `poll issue` go by `Client.Roll`, which wants two gateways with distinct keys. The roll in the record is only shown.

**Cost.** With several gateways and only one in reach, no voter is added and no link replaced. Each takes two more reads.

**Test.** The last one's poll is open for a minute in place of 25 s, for crowded machines, and has groups.

    go test ./internal/organiser -run 'TestOneGatewayUsesUpAllOfAPollsSpareLinks|TestOneGatewayGivesAnAddedVoterAnothersLink'
    go test ./internal/cli -run 'TestOneGatewayFalsifiesTheSignedTurnout'
