# One refusal had the module call a released result locked

**Found by** [a review](review-of-the-boxes-store.md), on real processes.

**Showed.** A gateway answered one `GetRelease` with `Unavailable`. The organiser's `wait` at once gave `locked: true` for a result that was public. The figures were right.

**Cause.** [The mend for full disks](results-and-receipts-could-not-be-read.md) took any such refusal to mean that there is no release. Go goes on asking for 4 s.

**Fix.** So does the module.

**Cost.** Beside replicas that refuse at once, an organiser waits some 4 s for a locked result.

**Test.** `TestTheModuleOpensALockThoughNobodySaysWhetherItIsReleased`.
