# Edition 4 began beside boxes that could not run it

**Found by.** An independent test of upgrades, on real processes.

**Showed.** Boxes that ran apart were left on 3.0, since the runbook named none. Edition 4 began at once, and `doctor` was content. Those boxes refused a poll with costs of over a billion, which then counted nobody, or had receipts and no result.

**Cause.** Replicas waited for gateways and operators, and asked no box.

**Fix.** A box's status has its latest edition. A replica does not report itself upgraded while one of its keeper's boxes gives an older one, so no edition begins without Q keepers' running boxes. `doctor` names an old box. A first try stopped asking once it was content, and an independent test slipped a paused box past that. They are now asked each second until the edition begins.

**Left.** A box that is silent for 30 s is not waited for, since it may be gone for good. If it returns on 3.0 after the edition has begun, it is as good as down for such polls.

**Cost.** Those 30 s, once.

**Test.** `TestAnEditionWaitsForAnOldBox`, `TestAnEditionWaitsForAnOldBoxThatWasLongSilent` and `TestAnEditionDoesNotWaitLongForABoxThatIsDown`.
