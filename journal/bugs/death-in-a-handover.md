# One death as a handover began stopped the ledger

**Found by.** A reading of the documents, and then an independent test on real processes.

**Showed.** At 3 of 4, three of the new roster ran, and waited for the fourth.

**Cause.** Every replica restarts at a handover, and with none open the gate heard from all.

**Fix.** Those that stay [know that their disks are the latest](../memory-across-restarts.md). They open once they are enough to meet every majority of the last era, and let the newcomer in as usual.

**Cost.** Of three, the leaver and a stayer that dies may alone have an entry, so the rest [still wait](restart-while-another-is-down.md).

**Test.** `TestAHandoverOutlivesADeath` in the core's simulation, and `TestAStayerThatFallsSilentAsAnEraBeginsStopsNobody`.
