# Rationed shares waited past their poll's deadline

**Found** by [a review](review-of-the-cheaper-close.md) of [the ration of detours](copies-through-the-replicas-crowd-out-the-work.md), before version 4.1 was released. It was shown with real nodes on simulated time, and not on separate processes.

**How it showed.** 67 polls lack a member, and so stay open after their close. That keeps up a rush. Another poll closes 8 s later with 30 s to decrypt. Its two live members are 300 ms further off. Its carrier says that it has logged their shares and has not, or they cannot reach the boxes. The poll timed out, and named both.

**Cause.** Each share of a stuck poll takes a turn in its operator's ration, to look whether the log has it. A look that takes over a second counts as in vain, and puts the next turn off by up to 24 s. The share that was needed stood behind all of them, and its wait took no account of its deadline.

**Fix.** A piece leaves the queue at half of the time that it has left, or after a minute, unless a box says that it is still at work on it. Those last are the pieces whose copies made the storm, and they stay rationed.

**Cost.** In a rush that lasts half a window, each piece that is said to be logged then costs one look at Q replicas, if its poll is still open. One that no box has answered for in all that time is copied. This was not measured under load.

**Test.** `TestPollsThatAreStuckKeepNoWithheldShareFromTheReplicas`, in `internal/node/operator/courier`.

## The delay

After that fix such a share could still wait for half of its window, though a poll is promised to members that are live for 5 s. And with no stuck poll the ration took several rounds to open.

**Fix.** A detour is held back only on a sign that it would do harm.

- Unless a replica says that it is swamped, a piece that is said to be logged, or that most boxes have refused, takes no turn. So a stuck poll holds up no other. A piece in the queue notices within 250 ms that it may leave.
- Silent boxes may be late or out of reach, so one copy still goes first, for each shard. If it was needed, all follow. Four for each is now only for swamped replicas.
- No clock judges a look or a copy. A copy is in vain only if so many boxes have had the piece that one is honest. Before, one box's word was enough.
- A piece that no box is known to have is copied without a look first.
- A member that waits for a total gave each of three boxes five round trips, which is 3 s in all at 200 ms. Each now has at most 500 ms.

The slowest of 130 polls of 2 of 3, with every member shut out of the boxes just before the close. Each figure is one run on simulated time.

| | 80 ms | 200 ms | Copies at 80 ms, if the boxes are instead 1.7 s late from just after the totals |
|---|--:|--:|--:|
| Before the ration, and news from boxes | 4.0 s | 5.3 s | |
| With both | 6.0 s | 13.1 s | |
| The first three changes | 4.4 s | 8.9 s | |
| And no look first | 3.7 s | 7.6 s | |
| And at most 500 ms for a box: **chosen** | 3.9 s | 6.4 s | 33 |
| Also [no ration after a prompt total](../no-ration-after-a-prompt-total.patch) | 3.2 s | 4.3 s | 390 |

The last takes a prompt total as proof that silent boxes are not merely late. It lost because shares may overload boxes that kept up with the totals, and then every share is copied.

**Cost.** Boxes that are 1.7 s late draw 21 copies for 110 polls, where they drew 15. Until a replica says that it is swamped, an operator makes a first copy for each shard and not one in all, and looks are not rationed. Members that were shut out sent 1.5 copies of each share in the chosen row. Beyond 100 ms, members turn to a second box or a replica for a total sooner. None of this was measured under load.

**Tests.** `TestAWithheldShareDoesNotWaitBehindPollsThatAreStuck` and `TestFarMembersThatAreShutOutOfARushSendTheirSharesInTime`.

## Members that reach no box

Such a member could still need over 5 s, which version 4.0 did not: at 300 ms, since the first copy took too long; after a copy in vain, which put the next off by 6 to 24 s; and while a replica said that it was swamped.

**Cause.** Only a copy could tell late boxes from those out of reach, and the promise leaves no time for that.

**Fix.** Late boxes go on speaking of earlier work. So a piece that no box has takes no turn once its total is 4 s old, and for those 4 s so few boxes have spoken that all may be liars. The same silence ends the longer patience that a member has with the boxes while a replica is swamped.

**Cost.** If boxes stand still for over 4 s in a rush, each share that they have not had is copied. The line bounds those to one round of polls.

**Not built.** A replica's word that a shard is late would need a new field, and a liar could hold shares back with it. Probes ahead of the close would cost each operator a connection to every box.

**Tests.** `TestVeryFarMembersThatAreShutOutOfARushSendTheirSharesInTime`, and `TestASwampedLedgerIsSparedOnlyWhileTheBoxesSpeak` in `operator/seat`. Both are on simulated time.

By reading, pieces that a carrier falsely says are logged still share one queue while a replica says that it is swamped, and so can need over 5 s. That takes a liar.
