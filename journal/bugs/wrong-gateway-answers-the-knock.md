# Any gateway could answer a knock

**Found by.** An independent test of the core, on real processes.

**Showed.** While a gateway was replaced behind its URL, that led to one which was not in the settings, and refused every ballot. Five voters of nine were lost, and the result was clean.

**Cause.** The answer did not say who gave it.

**Fix.** It has the gateway's key. A knock fails unless that is the one expected, or is in the settings, and the gateway is ready. An answer with no key is still taken from a peer, or an upgrade from 3.0 would put a warning on every result.

**Test.** `TestAURLThatLeadsToAnUnlistedGatewayLeavesAWarning`.

**Cost.** One header.
