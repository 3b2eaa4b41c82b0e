# A locked result was lost with the retention

**Found by** an independent test of the documents' known limits.

**Showed.** A locked poll completed, and its organiser neither released nor exported it for 30 days. Nobody could ever read its result.

**Cause.** A release is worked out from the dealings, and checked against them. They were dropped with the rest of the poll's bulk.

**Fix.** From edition 4, replicas keep a complete, locked poll's dealings and its members' keys until its release. That covers older polls too, unless their retention had already ended.
To keep only the lock's slice would take less room. But the organiser would then open a slice whose dealings they cannot verify, which is a change to the cryptography.

**Cost.** A poll that is never released keeps its dealings on every replica for good, and has paid only for the retention.

**A limit of edition 3.** An independent test of upgrades showed that version 3.1 still drops them if the retention ends before edition 4 begins. Replicas of 3.0 may share that state, so edition 3 cannot keep them. Nor can edition 4 take them back, since every copy may have been swept. Nothing was built: it is the retention that version 3.0 documented, and the runbook's steps for an upgrade from it say so.

**Test.** `TestAReleaseOutlivesTheRetentionAndCanFollowIt`, in `internal/net/client`. `TestALockedResultWhoseRetentionEndedInEdition3StaysGone` has the limit.
