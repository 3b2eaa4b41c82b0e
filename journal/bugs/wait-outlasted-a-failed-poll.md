# A wait for a result outlasted the poll's failure

**Found by** the script of [an older bug](damaged-proof-blocks-the-total.md), whose flipped bit now fell in a lone box's dealing.

**Showed.** The poll failed 20 s after its close, and `results --wait` was still silent 100 s later. A shard whose boxes are all down has the same effect. Go's wait, `poll notify` and a meeting's wait use the same code.

**Cause.** Before the close, an observer fetches the members' slices, to check their shares sooner. It asked until it had them, and heard nothing else meanwhile. They used to come from the replicas, without which no poll ends. Now they come from the boxes, and a poll can end without those.

**Fix.** It gives that up once every gateway has twice said that they are unavailable, which is the rule by which `results` says that the proofs are away. If the poll then completes, they are fetched again.

Other shards' results were [held up too](one-shard-held-up-other-results.md).

**Test.** `TestAnObserverHearsThatAPollFailedWithoutItsBoxes` in internal/node/box.
