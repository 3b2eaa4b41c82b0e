# An outage used up the seal's wait for gateways

**Showed.** In harsh seed 42059332 of the simulation. The ledger went out before it had logged any beat, and came back 3.2 s after a close. Its first entry sealed the poll,
with a warning, while sound gateways held the ballots of 14 voters who were owed a receipt. The poll failed as `TooFewBallots`.

**Cause.** With no live run, the seal waits until the close + W, or + 15 s if a run is remembered. That wait ran on through an outage, in which no beat can be logged.

**Fix.** It lasts at least W besides what the poll has lost to outages since its close. The close + G still bounds it. Nothing new is stored.

**Not chosen.** To add the outage to the 15 s too would put the seal past when it is promised.

**Cost.** If the gateways really are dead, such a seal comes up to 3 s later.

**Test.** `go test ./internal/protocol/rules -run 'NeverHeard|WhenAPollIsSealed'`. The seed now loses no owed ballot, but still fails for [its warning](sound-gateway-is-called-absent.md).
