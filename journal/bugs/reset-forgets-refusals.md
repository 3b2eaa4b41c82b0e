# A reset that was said to lose nothing forgot signed refusals

**Showed.** A lone replica signed a refusal, was put back from an older copy with the same leaves, and was reset with no `--accept-loss`. The payer was then funded, and the refused transfer was made.

**Cause.** A plan was judged by the floors' heads, and a refusal adds no leaf. The gate had a like hole: it compared only the log's length, and a deposed leader's log can be long enough without the refusal.

**Fix.** Before a replica signs a refusal, its floor notes the term and entry that it rests on, and when the write expires. Its report carries those. If the copy ends before them, `reset apply` changes nothing until that
expiry, and no flag overrides it. Q keepers' clocks have then passed it, and so has ledger time. If Q replicas are absent or restored, nobody knows what they refused, and the wait is ten minutes from their reports.
The floor keeps its note through a reset that loses nothing. The gate compares the term too.

**Cost.** Such a reset cannot end within ten minutes of the last refusal. A refusal waits up to 25 ms for the floor more often. The floor's last two blocks have a third form.
A source that lies about its copy is [caught as that is applied](new-disk-undoes-a-refusal.md). A reset that had to wait leaves no room for a liar, who could date the write from before its expiry. The plan says so: as with anything else that Q have signed off the copy.

**Test.** `go test ./internal/node/ledger -run 'TestAResetThatLosesNothingUndoesASignedRefusal|TestAResetWaitsUntil|TestAResetThatKeepsARefusal'`, and `TestALongLogOfAnEarlierTermDoesNotOpenTheGate` in `replica/core`.
