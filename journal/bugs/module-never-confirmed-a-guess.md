# Beside a dead gateway, the module never confirmed a guess at a slow one

**Found by** a review of [the fix for old lists](module-took-an-old-election.md), which made it. Version 4.0 does not have it.

**How it showed.** One gateway of two was dead, and the other took 6 s for a list of polls. A program that named no poll had its ticket in time, uploaded nothing, and was told `NotCounted` a minute later. With 4 s it was counted.

**Cause.** The lists were asked for as a second opinion is. That waits 5 s from the first gateway's answer or failure, and then passes over the silent ones for 30 s. Here no first opinion had been kept, so the ballot waited for a list that was never awaited.

**Fix.** If that hears no list, a ballot that waits takes a fresh one from any gateway, however slow. One list was already enough when no second came.

**Test.** `TestTheModuleConfirmsAGuessAtASlowGatewayBesideADeadOne`.
