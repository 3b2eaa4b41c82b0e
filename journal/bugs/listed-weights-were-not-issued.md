# The module refused weights that a paid poll had listed

**Found by.** An independent test of the clients, after the first mends.

**Showed.** A plan listed 100 voters, five of weight 2, with a `maxWeight` of 105. It was paid for, and `issue` threw for those five.

**Cause.** Any cap up to the 110 voter numbers was taken to mean a poll with no weights.

**Fix.** One test, `showsWeights`, says both when a plan must list its voters and when their weights may be issued. A cap below the listed weight is refused unpaid.

**Cost.** A cap that equals the number of voter numbers is raised by 1 if there are weights.

**Test.** `TestWeightsAndUnsettledChanges`
