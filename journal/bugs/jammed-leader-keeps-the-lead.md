# A leader whose link was jammed kept the lead

**Mended in part.**

**Showed.** On real processes. The leader's link dropped to 2 Mbit/s shortly before a close, while other polls made keys. The log stood still for 5 to 9 s, though the other two replicas had good links.
With windows of 10 s, 13 and 6 ballots in line were `NotCounted`.

**Found by** the tester of the promises, in the last session.

**Cause.** Enough of its messages trickled through, seconds late, that no follower campaigned and it heard enough of them. Nothing looked at how late they were.

**Fix.** A follower drops its leader's raft messages if that one's pongs have all taken over a second for 1.5 s, while enough others to sign answer within 0.3 s. To raft that is a cut, so an election follows.
It ends after 4 s, or at a quick pong. If no election came of it, that follower does not try again for ten minutes.

A first version went by the lack of a quick pong, and so held an election after every long stall or cut. Three tests of the core caught it.

With the fix, the tester's script lost no ballot in five runs, and passed four; the other broke P4 twice, which was not followed further. The build before passed two of three, and broke P17 in the third.
That is too few runs to show more than the core's test does.

**Cost.** A leader that is so short of processors that it answers a second late is replaced too; no rush was run with this. A follower whose own path to the leader is jammed loses up to 4 s of messages, once.

**What is left.** It takes 3 to 4 s from the jam to the election, which a short window may not have. To judge sooner would depose leaders that only stall.

**Test.** `go test ./internal/node/ledger/replica/core -run Jam`. The first fails without the fix. `TestBugAJammedLeaderKeepsTheLeadForSeconds` is expected to fail.
