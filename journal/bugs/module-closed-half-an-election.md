# The module closed only some of an election's contests

**Found by** an independent test of version 4.1's clients. No release had it: it came with [the true turnout](contest-size-never-falls.md).

**How it showed.** A member was moved, and then everybody voted. `election.close()` closed two contests of three, and threw as if nothing had changed.

**Cause.** The module judged "everybody has voted" by the turnout, which leaves out those who were moved. The ledger goes by the size. The module also did not ask whether the size was of the roll's present revision.

**Fix.** It asks both, as Go does, before it closes any.

**Test.** `TestTheModuleClosesNoContestEarlyIfOneHasLostAMember`.
