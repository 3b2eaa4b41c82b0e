# A voter who was turned out of the lobby could put a false warning on a result

**Showed.** In a test of the line. A voter was refused, then got into the lobby, and was then turned out. The ledger was never asked whether they had voted through another gateway.

**Cause.** On entering the lobby the voter was taken off the list of those to ask after, but stayed marked as refused. Only those who are not yet marked are put on that list.

**Fix.** The mark goes when the voter leaves the list for that reason.

**Cost.** None.

**Test.** `go test ./internal/node/gateway/line -run TestBugAVoterWhoIsRefusedAndThenTurnedOutIsNotLookedUp`.
