# A poll's own gateway was called sound with a dead URL, and absent after an outage

Found by an independent check of a record of requests.

**Cause.** Without `--url` nobody knocked at it, and that passed for health. And it begins to beat only just before service is owed, so an outage then made its first logged beat late.

**Fix.** It [vouches only for a URL that it checks](../a-gateways-evidence.md#a-polls-own-gateway), and its beats say since when it has served.

**Cost.** Behind a proxy or a name, and without `--url`, its polls' results warn.

**Test.** `TestAPollsOwnGatewayVouchesOnlyForAURLThatItChecks`, `TestAnOutageAsAPollsOwnGatewayBeginsToBeatDoesNotNameIt`.
