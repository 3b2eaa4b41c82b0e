# In edition 1, a race of two registers can leave a voter with no pass (open)

**Showed.** On real processes, while a network of version 2.0 was upgraded. Two copies of a register replaced passes at once, and two to four members had none in most polls. No number had two members, and no member two votes.

**Found by** [the breaking of the console's fixes](review-3-break-console.md).

**Cause.** A leaf of edition 1 does not say [which spare number its write paid for](two-replacements-at-once.md), and its rules do not keep [the last one](last-spare-number.md). The copy that finds itself overtaken gives out none, and says so.

**Fix.** Edition 2 is the fix, and begins by itself once every node is upgraded. Edition 1 must write the very leaves that version 2.0 does, or their replicas would part.
A client could count for itself, but would have to read every leaf of the log since the request, since nothing proves that a list of one poll's leaves is whole. That was not built. A wrong guess would give one number to two voters.

**Cost.** None. Until then use one copy, or add the voter anew, which takes another spare number.

**Test.** `STRICT=1 go test ./internal/protocol/rules -run TestBugTheFirstEditionDoesNotSettle`, which is expected to fail. It shows the cause; no test keeps real processes in edition 1 for the race.

**Closed in version 3,** and its open test deleted. No replica takes a write in edition 1 any more.
