# A register that had caught up refused paper

**Found by** [the seeded test of elections](../seeded-elections.md).

**Showed.** One contest closed, and the roll was then changed. A backup from between the two was restored, and caught up with that change. It refused every paper, and asked for the other copy.

**Cause.** A store that has missed changes began its history again. It still had the rows that say what its members were before, but no longer which revisions they are true of.

**Fix.** Before it takes in a later revision, a store whose members match the ledger's digest notes the span that it knows. Paper may go by that span too.

**Cost.** One pass over the members whenever another copy turns out to have changed the roll.

**Left.** If the close lies between two changes that it missed, nothing has the weights and groups of that moment but the other copy: the ledger has only a digest. A console that merges a backup with its own later changes forgets the span.

**Test.** `TestACopyThatHasCaughtUpStillKnowsItsMembersFromBefore`. The seeded test no longer allows the refusal after one missed step.
