# One gateway of two was believed about a balance

**Showed.** An empty account was shown to hold 1,000,000, with an honest gateway at hand.

**Cause.** A balance has no proof, and the client took the first answer.

**Fix.** It wants the same balance from two gateways. If they differ it asks again, five times in all, and then says that they
disagree. If it reaches only one, it tells its caller whose word that is.

**Cost.** A second call, or up to five seconds if no second gateway answers.

**Test.** `go test ./internal/net/client -run TestOneGatewayOfTwoIsBelievedAboutABalance`
