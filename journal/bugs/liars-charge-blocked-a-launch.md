# One gateway of two could keep a console from launching any poll

**Showed.** It quoted a charge above the balance, or a higher one each time, or gave a false balance. The console said that the account held too little, that the price had risen, or that the network could not be reached.

**Cause.** The console's own checks before a launch went by the highest charge, and needed a balance on which two gateways agreed.

**Fix.** They go by the lowest charge, and do without a disputed balance. The request names no more than the organiser agreed to, and the ledger takes the true charge or refuses. The page says "at most" if gateways differ.

**Cost.** With a liar, a launch that cannot be paid for is refused by the ledger, a moment later.

**Test.** `go test ./internal/organiser -run 'TestOneGatewaysWordOnMoneyBlocksNoLaunch|TestALowChargeTakesNoMoreThanWasAgreed'`. The first fails without the fix.
