# Across a handover, a command that was verified ahead of its turn could part the replicas, or stop one

**Found by.** A review of `ledger/state/ahead.go`, by reading, on the day that it was written. No release had it.

**Showed.** In a network with boxes apart, a handover that added a seat or gave one up could make a replica panic, with nobody lying.
After one that replaced a seat, a replica that was still applying the old era took work that the leaver's box had signed for, and the others refused it. That needs a replica that proposes such a command.

**Cause.** Signatures were verified ahead with the roster of the replica's own era, but with the shards of whatever era it had applied.
A shard's keys never change within an era, and a handover changes them.

**Fix.** Nothing is verified ahead unless the era in force is the replica's own. The era and the shards are read under one lock.

**Weighed.** Taking the shards from the replica's own charter is as sound, but would leave every shard that is added later to the applying thread.

**Test.** `TestCommandsThatAreForeseenAcrossAHandoverKeepTheirVerdicts`. Before the fix one case differed, and two panicked.
