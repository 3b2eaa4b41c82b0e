# The ledger's fault can have a sound gateway called absent

**Open in part.**

**Showed.** In 8 of [100,000 harsh schedules](../last-schedules-of-version-3.md). The result warns that voters may have been shut out, and names a gateway that had no fault.

**Cause.** In seven, the whole ledger went out within a third of a second of the gateways' start, before their first beats were logged. An outage is allowed for only in runs that the log knows, so these seem to begin after it. All seven pass if that fault begins 0.6 s later.
In 42010552 a lone replica restarted and at once lagged for 4 s, and the runs lapsed meanwhile. That one was not traced further.

**Fix.** The log could not tell those gateways from ones that were dead until the outage ended. From edition 4 a beat says since when its run has served, which mends the two of the seven that we kept. The lone replica's case is left.

**Test.** `STRICT=1 go test ./internal/lab/sim -run SoundGatewayNamed`.
