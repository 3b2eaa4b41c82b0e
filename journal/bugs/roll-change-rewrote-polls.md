# A change to a roll rewrote each of its open polls

**Found by** an independent test of the limits.

**Showed.** Replacing one link of a roll with 256 large open polls cost a coin, and had each replica write 13 MB.

**Cause.** A poll's record shows its roll, and was stored whole, with its request.

**Fix.** For a poll of edition 4 the roll is stored beside the turnout, apart from the rest. Older polls keep their layout, on which replicas of both versions must agree.

**Cost.** A few more bytes with each bundle.

**Test.** `TestAChangeToARollRewritesNoPoll`, in `internal/protocol/rules`.
