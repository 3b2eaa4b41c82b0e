# The ledger's fault can have a sound gateway called absent

**Showed.** In 8 of [100,000 harsh schedules](../last-schedules-of-version-3.md). The result warns that voters may have been shut out, and names a gateway that had no fault.

**Cause.** In seven, the whole ledger went out within a third of a second of the gateways' start, before their first beats were logged. An outage is allowed for only in runs that the log knows, so these seem to begin after it. All seven pass if that fault begins 0.6 s later.
In 42010552 a lone replica restarted and at once lagged for 4 s, and the runs lapsed meanwhile. It refused every beat, since it had applied nothing in its term. Yet it stamped ticks for 2.5 s, the lag that is borne with in a replica that serves, and the log took those for service.

**Fix.** The log could not tell those gateways from ones that were dead until the outage ended. From edition 4 a beat says since when its run has served, which mends the two of the seven that we kept. A new leader that is needed to sign now stops stamping after half a second, until it has applied an entry of its term.

**Cost.** Commands that reach such a leader wait until it has caught up. None could have been cosigned sooner.

**Test.** `TestAnOutageBeforeAGatewaysFirstBeatDoesNotNameIt`, `TestALoneReplicaThatLagsAsItRestartsNamesNoGateway`
