# A leader whose link is jammed keeps the lead

**Mended** at the second try, together with a leader that stutters, and one whose connections kept breaking and that was [elected again](../outside-check-8.md#findings).

**Showed.** On real processes. The leader's link dropped to 2 Mbit/s shortly before a close, while other polls made keys. The log stood still for 5 to 9 s, though the other two replicas had good links.
With windows of 10 s, 13 and 6 ballots in line were `NotCounted`.

**Found by** the tester of the promises, in the last session.

**Cause.** Enough of its messages trickled through, seconds late, that no follower campaigned and it heard enough of them. Nothing looked at how late they were.

**Tried** (83c88b4e). A follower dropped its leader's raft messages for 4 s, if that one's pongs had all taken over a second for 1.5 s while enough others to sign answered within 0.3 s. To raft that is a cut, so an election followed.
The tester's script then passed four runs of five for its author, and one of four for [the next tester](review-5-jam.md). The build before passed two of three.

**Why it was undone.** It caused a worse bug, which the tester w-ledger found. A follower cannot know whether the others would vote. If one went on dropping messages while the third replica failed, the ledger lost the leader that it had,
and at those round trips no election ended. We guessed then that a cure must be the leader's own hand-over. But its word would wait in the same jam.

**Fix.** Followers tell each other, in their pings, who *lags*: who has been two pings behind the rest for half a second, or whose stream has broken in the last second. One stands against the leader only when Q of them say so, and answer each other within 0.3 s.
Until then nothing of the leader's is dropped. A laggard gets no pre-vote while Q others could do without it, [for up to 2 s](laggard-is-shunned-for-ever.md). A new leader starts with a clean record.

| In the simulation of replication, at 20 ms round trips: the latest of 30 runs at which a follower had the laggard for its leader, or none | Before | After |
|---|--:|--:|
| Its link's delay grows to 1.5 s | 6 s, the end | 1.50 s |
| It is paused for 700 ms in every 720 | 6 s | 1.74 s |
| Each of its streams breaks at one message in 25 | 6 s | 1.77 s |

On real processes (one run, 3 of 4, two cores), another led 1.6 s after a stutter began, and 0.6 s after connections began to break. The old leader was not elected again. A link of 2 Mbit/s was not played again.

Our first test of broken streams broke them all at once, and passed without the fix: it is breaks at different moments that keep the leader in.
Followers whose pings waited 1.4 s behind their own commands ousted a sound leader, so time counts a quarter while the leader's own pings arrive on time.
A limit of 0.6 s, forgotten at half speed, took over 2 s for a stutter. At first only those who had stood or voted rested afterwards, and a lag that followed the lead made eight elections in 20 s. Now those who rest name nobody, and it makes two.

**Cost.** A leader that lags only because it leads is replaced in vain, every 10 s. If the laggard is needed to sign, as with n − Q down, it keeps the lead.

**Test.** `go test ./internal/node/ledger/replica/core -run 'Jam|SlowFollower|Lag|OnePause'`. `TestASlowFollowerKeepsItsLeaderWhenTheOtherFails` fails with the fix that was undone.
