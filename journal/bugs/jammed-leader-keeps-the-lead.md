# A leader whose link is jammed keeps the lead

**Open.** A fix was tried, and undone.

**Showed.** On real processes. The leader's link dropped to 2 Mbit/s shortly before a close, while other polls made keys. The log stood still for 5 to 9 s, though the other two replicas had good links.
With windows of 10 s, 13 and 6 ballots in line were `NotCounted`.

**Found by** the tester of the promises, in the last session.

**Cause.** Enough of its messages trickled through, seconds late, that no follower campaigned and it heard enough of them. Nothing looked at how late they were.

**Tried** (83c88b4e). A follower dropped its leader's raft messages for 4 s, if that one's pongs had all taken over a second for 1.5 s while enough others to sign answered within 0.3 s. To raft that is a cut, so an election followed.
The tester's script then passed four runs of five for its author, and one of four for [the next tester](review-5-jam.md). The build before passed two of three.

**Why it was undone.** It caused a worse bug, which the tester w-ledger found. A follower cannot know whether the others would vote. If one went on dropping messages while the third replica failed, the ledger lost the leader that it had,
and at those round trips no election ended. A cure would have to be the leader's own hand-over, which needs a measure of its link that an overload does not trip.

**Test.** `go test ./internal/node/ledger/replica/core -run 'Jam|SlowFollower'`. `TestBugAJammedLeaderKeepsTheLeadForSeconds` is expected to fail. `TestASlowFollowerKeepsItsLeaderWhenTheOtherFails` fails with the fix that was undone.
