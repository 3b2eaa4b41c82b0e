# The libraries guessed whether a contest counts weights

**Found by.** An independent test of version 4.0.

**Showed.** On a weighted roll, the North's members all weighed 1. A joiner of weight 5 counted as 1 in Go and in JavaScript, and the loser won. In JavaScript, a contest with `unweighted: true` was counted by weight if its election had a `maxWeight`.

**Cause.** Both libraries worked out `unweighted` from a contest's own voters. JavaScript dropped the flag, and worked it out again from the cap.

**Fix.** A contest counts each member once only if it is told to, is a transferable vote, or the whole list has no weights. Go's `Contest` has the flag too, since such a contest could otherwise no longer be made.

A like case: `enlarge` took a new weight for a member who still had their first link as proof that the roll had always had weights, and so let an open poll drop it. It now remembers that the roll had none.

**Cost.** None. A request does not say why it is unweighted, so a program that has restarted still goes by the members' first links.

**Test.** `TestAContestCountsWeightsUnlessItIsToldNotTo`, `TestNobodyGetsAWeightThatAnOpenContestWouldDrop`, `TestTheModuleChangesARoll`
