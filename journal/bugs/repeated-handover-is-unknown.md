# `handover submit` failed if it was repeated in a later era

**Found by.** An independent test of the runbook, once.

**Showed.** It waited for its whole timeout, and said that a charter was not known to be logged, though it was.

**Cause.** It looked only at the present era.

**Fix.** It looks at all the eras of the present log. One that a loss took away is not among them.

**Cost.** None. It still needs one of that charter's replicas to answer.

**Test.** `TestACharterIsStillKnownToBeLoggedInALaterEra`

**Alike.** An independent test of the keepers' tools saw a leaver's second `handover finish` fail on the identity that the first had erased. With no secret left, it now has nothing to do (`TestALeaverCanFinishTwice`).
