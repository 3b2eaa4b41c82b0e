# With one replica lying and another out, a poll is late to fail

**Mended** by [a proof of each lasting refusal](refusal-had-no-proof.md), as far as these three schedules show.

**Showed.** In three of 100,000 new schedules: 41029599, 41040796 and 41081105. Each has three replicas, of which one refuses nine calls in ten with false reasons, while another is split, wiped or cut off about the close.
A poll ended 0.3 to 2.3 s after the checker's limit. No owed ballot was lost, and no answer was wrong.

**Cause.** Not fully traced. In the first and the last a gateway still awaited a voter. It lets one go without a row only on the word of Q replicas, and it has only one honest one to ask.
The checker counts the liar towards the quorum, and so wants the seal within 2 s. To take one replica's word instead would let a liar shut voters out.

Two other seeds, 41002578 and 41079200, failed because the simulated organiser gave up on a request that was `Stale`. It now reads the roll again, as the Go library does, and both pass.

**Test.** `TestALiarAndAnAbsentReplicaHoldNoSealForARefusedBallot`.

**Later.** [31 harsh schedules](../last-schedules-of-version-3.md) show the same with three, five or seven replicas, and up to 6.9 s past the limit. Only the close + G bounds it.
