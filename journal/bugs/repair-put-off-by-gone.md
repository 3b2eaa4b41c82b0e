# A repair that was once told "gone" was put off for half an hour

**Showed.** In the outside check's logs. While a committee's reads failed for four seconds, four members logged `too few members have pieces`, and did not try again. No disk had been lost.

**Cause.** A member that cannot read a piece says that it has none, and a gateway that hears so from enough of them says that the batch is gone. The member that asked took that as final
until its next round. One lying gateway could say so too, if the other was out of reach. A member that had lost its disk stayed without those pieces meanwhile.

**Fix.** A check that leaves pieces missing is repeated as one that failed is: after two seconds or less, and then ever more slowly. [A later fix](stuck-repair-sleeps-on.md) cuts that pause short.

**Cost.** Where ballots really are lost, each member that lacks them checks that poll about ten more times in the first hour, and logs the error each time.

**Test.** `go test ./internal/node/operator -run TestBugARepairThatWasOnceToldGoneIsPutOff`.
