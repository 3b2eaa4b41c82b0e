# Rationed shares waited past their poll's deadline

**Found** by [a review](review-of-the-cheaper-close.md) of [the ration of detours](copies-through-the-replicas-crowd-out-the-work.md), before version 4.1 was released. It was shown with real nodes on simulated time, and not on separate processes.

**How it showed.** 67 polls lack a member, and so stay open after their close. That keeps up a rush. Another poll closes 8 s later with 30 s to decrypt. Its two live members are 300 ms further off. Its carrier says that it has logged their shares and has not, or they cannot reach the boxes. The poll timed out, and named both.

**Cause.** Each share of a stuck poll takes a turn in its operator's ration, to look whether the log has it. A look that takes over a second counts as in vain, and puts the next turn off by up to 24 s. The share that was needed stood behind all of them, and its wait took no account of its deadline.

**Fix.** A piece leaves the queue at half of the time that it has left, or after a minute, unless a box says that it is still at work on it. Those last are the pieces whose copies made the storm, and they stay rationed.

**Cost.** In a rush that lasts half a window, each piece that is said to be logged then costs one look at Q replicas, if its poll is still open. One that no box has answered for in all that time is copied. This was not measured under load.

**Test.** `TestPollsThatAreStuckKeepNoWithheldShareFromTheReplicas`, in `internal/node/operator/courier`.

## Still open

A poll is promised to members that are live for 5 s, and such a share can wait for half of its window. `TestBugAWithheldShareWaitsBehindPollsThatAreStuck` shows that.

Even with no stuck poll, the ration takes several rounds to open. With 130 polls of 2 of 3, and every member shut out of the boxes just before the close, the slowest poll took:

| Round trip | Before the ration, and news from boxes | With both |
|---|--:|--:|
| 80 ms | 4.0 s | 6.0 s |
| 200 ms | 5.4 s | 13.1 s |

A ration that opens faster, or that counts no slow look as in vain, would shorten these. Neither was tried: only a large close can show whether the storm would come back.
