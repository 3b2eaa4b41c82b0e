# A lying replica keeps ballots in a lone gateway's queue, and others are lost

**Showed.** In seven of 100,000 harsh schedules on 7a47e741, which lost 20 owed ballots: 44025467, 44026070, 44035092, 44068326, 44070226, 44073402 and 44099615. Their results warned. Plain seed 43019110 is like them.
Each has one gateway, a standing roll and a lying replica. In all but 44035092 the gateway has room for at most 12 ballots, where a real one has 32,768.

**Cause.** We read two of the traces, and proved neither by a fix.

- In 44068326 two more replicas hang. A gateway lets a revoked ballot go only on the word of Q replicas, so such ballots stay, and fill the queue.
- In 43019110 the liar is the gateway's home. Nearly every bundle goes there first, and on to another a second later, so the queue serves about 12 ballots a second.

**Fix.** The log now [shows lasting refusals](refusal-had-no-proof.md). And once it has belied a replica's answer, new bundles begin at the next replica for 10 s.

**Cost.** One hop more for those 10 s, after an honest leader has lost a bundle.

**Test.** `TestBundlesPassByALeaderThatLies` in `internal/lab/sim`.
