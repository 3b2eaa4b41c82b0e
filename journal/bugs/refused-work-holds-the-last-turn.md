# One member could keep the others' work out, and have them named

**Found by.** [The review of work at the boxes](../review-of-work-at-the-boxes.md). No release had it.

**Showed.** A member sent every box a sound dealing, in a write that would live too long for the ledger to take it. A locked poll then failed as
`KeygenTimeout` in three runs of three, and named an honest member whose dealing had waited at the boxes all along. A plain poll's key took 6 to 17 s of its 20.

**Cause.** A carrier lets through only as much work as a poll needs, and counted on each piece that had passed its check. A replica asked the rules before it gave
a turn, but a box has no rules to ask. So a piece that the ledger refused kept the last turn: for a minute if it was lasting, and otherwise for 4 s, after which
the same member's next copy could win it again. No try was slow, so no box was behind, and the time counted against the members.

**Fix.** Refusing that one kind of write would have left others, such as one that expires on its way, or a wide poll's share with a value.
So a piece keeps nobody waiting once the ledger has refused it, or it has failed by itself. And a spare waits for each other member only once.
Sixteen such pieces, which one member of as many polls can send, also made a lane seem slow, so that it carried no other box's polls. They no longer count.

**Cost.** Spares are checked if a lasting piece's try fails, even through no fault of its member.

**Tests.** `TestAMemberWhoseWorkTheLedgerRefusesKeepsNoOtherOut`, on real nodes; `TestNoMemberKeepsAnotherOutForLong`; `TestPiecesThatTheLedgerRefusesMakeNoLaneSlow`.
