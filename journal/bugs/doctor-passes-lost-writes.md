# doctor passed a ledger that knew that it had lost writes

**Found by.** An independent test of version 4.0.

**Showed.** Replicas opened on old disks, and a gateway then showed a longer log. Each saved `keys/conflicting-checkpoint`, but `doctor` exited with 0.

**Cause.** It never looked for that file.

**Fix.** It does, in the keys folder that it is given. No status has the fact, so from another machine only the alert tells.

**Test.** `TestExamine`.
