# One gateway could keep the console's page from adding a voter

**Showed.** With a gateway that showed a roll of 32 for 30, the status had two unlisted voters. "Add a voter" then only asks who they are, and naming
one is refused, since two gateways say that there is none.

**Cause.** The page chose its dialog by the roll in the poll's record, which is one gateway's word.

**Fix.** Once two gateways have given a roll, as they do at each try to add, replace or name a voter, the page goes by that. The refusal says to open
the dialog again.

**Cost.** A liar still costs the organiser one refused try after each start of the console.

**Test.** `go test ./internal/organiser -run TestOneGatewaysRollDoesNotKeepThePageFromAdding`
