# A gateway with two names was its own witness

**Showed.** An organiser joined the console by another name of a gateway than the genesis lists. The two names then outvoted an
honest gateway that was well. With the other gateways down for five seconds, one name was enough for anything.

**Cause.** The client counted witnesses by URL, and fell back on one gateway's word whatever was to follow from it.

**Fix.** An address counts as the key that the genesis, or later proved settings, give it. One that is not listed is no witness
beside those that are, nor is one that the keepers have dropped. Only where none is listed does each address that the user named
count. An answer is believed from two keys, or from every address that the client has. A roll, a pass that is not
revoked, a request that is not found and a write with no proof, a leave aside, never rest on less. Other lone answers are marked.

**Cost.** A client with several gateways, of which it reaches one, cannot give out a voter number. It says so
after 15 s. With two gateways, one can deny those by disagreeing.

**Test.** `go test ./internal/net/client -run
'TestWitnessesAreCountedByKey|TestOneGatewaysWordIsOnlyShown|TestOneGatewayDecidesNoRollAndNoLaunch'`, and
`TestAGatewayIsItsOwnWitnessInTheConsole` in `internal/organiser`.
