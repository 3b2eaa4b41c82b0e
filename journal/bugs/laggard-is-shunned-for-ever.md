# A laggard got no pre-vote even if no other could win

**Showed.** In the simulation, at 3 of 4, with two links cut and a third at 600 ms a round trip. No leader was elected in a minute, though three replicas could have worked together.

**Cause.** A member withheld its pre-vote from a laggard while two others answered it promptly. It cannot tell whether those two reach each other. They did not, and the laggard had the best log.

**Fix.** It withholds the pre-vote only for the first 2 s with no leader.

**Test.** `TestALaggardLeadsIfNoOtherCan`.
