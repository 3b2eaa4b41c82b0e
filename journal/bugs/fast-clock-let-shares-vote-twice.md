# A fast clock let shares vote twice

**Found by** a tester of version 4.1, on real processes.

**Showed.** A program's clock was 30 s fast. 20 s before a close, `enlarge` admitted the buyer of 400 shares that had voted. 1,400 were counted in a company of 1,000, and the motion was carried.

**Cause.** [The rule on weights](shares-voted-twice.md) passed over any poll whose close had come by the organiser's own clock, in the console, the commands, Go and JavaScript.

**Fix.** Such a change now waits for that poll's seal, as one that ends links already did. A proved seal needs no clock. Asking the gateways for the time would have trusted them with the count.

**Cost.** A new list waits between a weighted poll's close and its seal, and on a fast clock until the true close. If the call's time runs out first, it is refused and changes nothing.

**Left.** By reading, a program also forgets which weights it has admitted at a poll's *latest* close, by its own clock. In those last seconds it gives a heavier link that it was never shown in a list, as [one that has restarted](heavier-links-shut-members-out.md#without-enlarge) does.

**Test.** `TestAFastClockGivesOutNoSharesThatHaveVoted`, `TestNoWeightIsGivenOutUntilAPollThatSeemsClosedIsSealed`
