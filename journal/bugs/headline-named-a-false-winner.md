# A headline named a winner that the question did not

**Showed.** "Pick two auditors", with 3, 2 and 1 votes, was headlined with one name. For 0, Against 1, Abstain 2 was "Abstain, 66.7%, ahead by 1 vote". A budget that funded 16 projects was headlined with one.

**Cause.** The page and the report took the largest total for the answer. A question says nothing of seats, costs or abstentions.

**Fix.** Only a ranking names a winner. A single choice among three or fewer gives every figure, in the ballot's order. Other choices list the most picked, with their votes: as many as a voter could pick, or three, and all that tie with the last. Past eight lines, and for larger budgets, it says how many options got something. The charts no longer single out a leader.
Knowing "Abstain" by its word was turned down: it would be a guess, in each language, at a rule that the poll does not state.

**Cost.** A plain election gives figures, and no name in large type. Reports that an earlier console saved are not made again.

**Test.** `go test ./web/browsertest -run TestAHeadline`, which holds the page and the report to one table.
