# A meeting's page knew only the first gateways

**Found by.** An independent test of the clients and the retention.

**Showed.** One gateway had been replaced, and the page's own died. No motion appeared in 75 s, though the new one was up.

**Cause.** Only casting went by the settings in force.

**Fix.** All the module's reads use those gateways too, and a meeting's page asks for the settings as it opens.

**Cost.** Two small calls, for which nothing waits.

**Test.** `TestAMeetingGoesOnAtAGatewayThatWasListedLater`
