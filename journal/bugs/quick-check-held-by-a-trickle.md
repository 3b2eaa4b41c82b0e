# A gateway that trickled held the second verifier for a minute at each call

**Showed.** With a gateway that took 59 s over each true answer first in the list, 30 calls took 30 minutes of simulated time, with a fast gateway beside it.
The explorer's check is the same code.

**Cause.** Only a gateway that failed went to the back of the list.

**Fix.** So does one whose answer took over two seconds.

**Cost.** None: on a slow link the gateways take turns. One call can still be held for a minute.

**Test.** `go test ./web/verifiertest -run TestGateways`
