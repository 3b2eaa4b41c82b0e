# One gateway's word was not marked

**Found by.** An independent test of the clients.

**Showed.** With one of two gateways hung, `--json` was just as with two, and `poll issue` issued links.

**Cause.** The mark was a warning, which `--json` silences. Version 3's rolls had dropped the need for a witness, and the guide had not.

**Fix.** JSON has `lone_word`, and `poll issue` first needs a second gateway.

**Cost.** While only one of the named gateways is up, the organiser must name it alone.

**Test.** `TestOneGatewayOfTwoIsMarkedAndIssuesNothing`
