# A reset called nothing lost, beside a checkpoint that showed a loss

**Found by.** The review of [the witnesses](../witnesses.md), which followed the runbook to the letter.

**Showed.** Every replica was put back unmarked while the gateways were down. The ledger opened, a gateway returned, and each replica saved `keys/conflicting-checkpoint`. The runbook then asks for a reset with loss. But the plan said "Nothing that was confirmed is lost", and had no charter to sign.

**Cause.** The old floors all lie on the old log. Only `--restored` made the plan a loss, and keepers who did not know of a restore had no reason to give it.

**Fix.** A floor counts as restored while that file is in its keys folder.

**Cost.** A stray checkpoint that is left there makes a later reset plan a needless loss. The alert fires until it is deleted, and the runbook says to delete it.

**Test.** `TestAResetAfterAConflictingCheckpointIsALoss`.
