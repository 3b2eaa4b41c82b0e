# After a handover the offline copy did not start, or made a reset a loss

**Found by.** An independent test of the runbook.

**Showed.** A stayer's copy exited for want of a share that `finish` had erased. In a reset its floor named the era before, so it counted as absent, and a whole copy gave a plan with loss. `finish` told a leaver that had been down that it knew of no handover.

**Cause.** The copy is made after `handover join`, before the era has a record, and the replica took its era from its own records alone.

**Fix.** Every use of the folders first enters the handovers of the genesis file. With an older file, a copy that has only the next era's share asks its peers for the record, as a newcomer does, and a plan names the floors that are outdated. A second copy after `finish` would have left the hours between uncovered, and every copy that exists already.

**Cost.** None known.

**Test.** `go test ./internal/node/ledger/handover -run 'OfflineCop|RandomOrder'`
