# After an outage, a liar took every beat of a gateway

**Showed.** In the simulation, in 3 of 100 draws of harsh seed 205. Every replica was cut off for 1.4 s about a close, and one of them lied. The result said that a sound gateway had been absent. A change to elections moved one such draw into the test's 14.

**Cause.** The liar alone went on saying that it served, so the gateway held the others suspect. Beats that were meant to go round it were then sorted back to it, and it dropped them.

**Fix.** Once one replica has taken every beat for 0.75 s, every other beat begins at the next, suspect or not. None of the 100 fails now. Choosing another first replica before the sorting left one.

**Cost.** A gateway that can reach only one replica sends every other beat up to half a second late.

**Test.** `TestALiarAndAShortOutageEndNoRun` in the simulation.
