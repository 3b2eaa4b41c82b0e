# A handover's token trusted the silence of version 4.0

**Found by** a review of [the token](death-in-a-handover.md), by reading. It was shown in the gate's simulation, and not on real processes. No release had it.

**Showed.** A machine was paused with its token, and replaced. The replacement signed a write, and died. The machine woke within 10 s of the charter, and opened on its old disk beside peers that lacked the write. That is the first step of a fork. It did so in 10 runs of 10, if its peers ran 4.0.

**Cause.** A peer that has met a replacement says so, in a field that 4.0 leaves out. Its absence was read as "I have met none". A peer says that it has served only after a restart, so the 10 s were the only guard left.

**Fix.** A peer of 4.0, which is known by its pongs, is no part of the token's majority.

**Cost.** In the middle of an upgrade a death in a handover stops the ledger, as in 4.0, unless a majority of the new roster is alive and upgraded.

**Test.** `TestAPausedMachineThatWakesAfterItsReplacementForksNothing`, with peers of version 4.0.
