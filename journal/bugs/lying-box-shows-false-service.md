# A lying box beside a dead one has live members named (open)

**Found by.** [The review of work at the boxes](../review-of-work-at-the-boxes.md).

**Showed.** Of three boxes, one was down, and one signed that it served but objected to every piece. A poll failed as `KeygenTimeout` and named all three members, who had all dealt.
With more than n − Q boxes at fault the poll may fail, but it should name nobody.

**Cause.** Words for no piece show that a shard serves. The honest box is behind only while a try is slow, and each of its tries failed within a second.

**Why it is open.**

| Option | Why not |
|---|---|
| A box is behind while others object to a piece that it found sound | A member can bring that about, by using up its ration of false proofs at one box. While another was down, one member could then narrow the whole shard's pace of keys |
| Only its words for no piece say so | The liar would sign for other polls' work, which shows service too |
| A box signs that it has a given member's piece, and the rules excuse that member | It should work, but is a new rule. One liar could then shield any member |

By reading, a lying replica beside a dead one can do the same before edition 5, by attesting nothing.

**Test.** `TestBugALyingBoxAndADeadOneHaveMembersNamed`.
