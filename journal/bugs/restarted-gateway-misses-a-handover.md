# A restarted gateway did not learn of a handover

**Found by.** An independent test of the core, on real processes.

**Showed.** One replica of three had been replaced, and another was down. A gateway that restarted with its old genesis file was not ready in 325 s, and its four ticket holders were lost.

**Cause.** It asked for later eras only after an outage, an unknown checkpoint or ten minutes. It reads no checkpoint until it has the time, which too few of the old replicas could tell.

**Fix.** It asks for them for as long as it lacks the time.

**Test.** `TestAGatewayThatRestartsWithAnOldGenesisFileFindsThePresentEra`.

**Cost.** One call to each replica at a start.
