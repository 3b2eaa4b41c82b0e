# One gateway could pass old settings off as the latest

**Showed.** The keepers had once set prices ten times as high. A client whose other gateway was down was shown those settings, with a proof that held, and quoted that fee. Old settings that
listed fewer gateways likewise made the liar the only witness of a roll.

**Cause.** The log proves that settings were in force once, and not that they still are.

**Fix.** A client sends `GetSettings` a random challenge. Each replica signs it with the number of the settings in force, and a gateway gathers Q signatures. Go and JavaScript fill in a fee, and Go changes its list of
witnesses, only on those signatures or on two distinct gateways' word. The rules still take whatever fee is offered: organisers may choose to pay more, and every audit checks that the whole fee was paid out.
A gateway takes from each replica only its own signature, of settings or of a refusal. A liar could else pass on another's, and leave too few.

**Cost.** A signature at each replica for each quote. Through a single gateway, a network whose gateway or replicas still run version 2.0 gives no quote unless its polls are free or the organiser sets the fee.

**Test.** `go test ./internal/net/client -run 'TestALoneGatewayQuotesByOldPrices|CannotReplay|GatherNoSignatures|TheOnlyGatewayInReach'`, and `TestTheModuleQuotesByNoOldPrices` in `web/browsertest`. `TestALiarThatPassesOnAnothersSignatureDisplacesNobodys` is in `net/ledgerclient`.
