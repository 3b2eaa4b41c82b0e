# With one of two gateways down, the organiser was told to check their connection

**Showed.** Adding a voter got "The network cannot be reached. Check your connection", while the console went on showing the turnout.

**Cause.** What takes the word of two gateways failed with the same reason as a network that is out of reach.

**Fix.** Such an error is also `client.ErrNoWitness`. The console says that only one gateway answers, and to try later. The command line also says that
naming a single gateway in `--gateway` takes its word.

**Cost.** None. Adding and replacing still wait for a second gateway.

**Test.** `go test ./internal/organiser -run TestWithOneGatewayDownTheOrganiserIsToldSo`
