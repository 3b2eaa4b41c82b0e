# An extension at the close let shares vote twice

**Found by** a tester of [the fix for a fast clock](fast-clock-let-shares-vote-twice.md), on real processes.

**Showed.** No clock was wrong. `roll add` read a poll 4 s before its close, and then waited for a slow gateway until just after it. Meanwhile the poll was extended.
The buyer of 400 shares that had voted was admitted, and 1,400 voted in a company of 1,000. With a fast clock, any extension during the wait for the seal would do.
In Go and JavaScript, a seller who had voted could be revoked in the same way, after their buyer had been given the weight.

**Cause.** The change was planned as if the poll had closed, and then waited for its seal. That wait also ended if the poll turned out to be extended, and the old plan was carried out.

**Fix.** An extension voids the plan, in the console, the commands, Go and JavaScript. The change is planned once more from fresh records. If they are old again it is refused as `TooEarly`, and changes nothing.
A poll that one gateway already listed as extended voids nothing, since the plan allowed for it.

**Cost.** One more round of reads, in that case alone.

**Test.** `TestAChangeIsPlannedAgainIfAPollIsExtendedAtItsClose`, of the library and of the console, and `TestTheModulePlansAgainIfAPollThatSeemedClosedIsExtended`
