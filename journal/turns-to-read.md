# How many reads a turn is good for

**The problem.** In [`nation`](nation.md#version-4), gateways stopped at 3.4 of their eight cores. [A first mend](the-lobby.md#turns-that-waited-for-a-timer) had turns given sooner, but the stall had not been reproduced, and nobody else had read the change.

## The stall, on one machine

A bare server of HTTP/2 had the gateway's listener, its timer slack and eight quiet cores. Another process, on eight more, kept 16 uploads of 33 KB under way on each of 512 connections.
The handler hashed 16 KB some times, in some goroutines one after another, and answered at the next multiple of 100 ms, as after a round of stores.
Meanwhile the server called itself on another port, which stands for its own work with the ledger. Each cell has three runs, in turns. [The patch](turns-to-read.patch) has the program and every option.

| Thousands of uploads a second, and cores in use | 1 goroutine, 1 hash | 4, with 4 each | 16, with 1 | 4, with 16 | Its own call's worst, ms |
|---|--:|--:|--:|--:|--:|
| As in `nation` | 4.3, 4.2, 4.0 on **1.5** | 6.0, 5.9, 6.0 on **5.0** | 6.0, 5.8, 5.9 on **5.2** | 3.4, 3.2, 3.5 on 7.6 | 12 |
| The first mend | 15.2, 16.0, 14.7 on 5.4 | 9.1, 8.8, 9.6 on 7.7 | 9.1, 8.9, 10.3 on 7.7 | 3.2, 3.4, 3.9 on 8.0 | 34 |
| Every reader that waits has turns given | 14.0, 14.4, 15.3 on 4.2 | 9.2, 9.7, 10.7 on 7.9 | 9.2, 9.3, 10.3 on 7.9 | 3.2, 3.4, 3.8 on 7.9 | 21 |
| The queue yields, and never sleeps | 14.3, 13.7, 15.7 on 5.1 | 9.6, 8.7, 10.6 on 7.9 | 10.1, 10.4, 10.6 on 8.0 | 3.6, 3.8, 3.7 on 8.0 | 20 |
| **The first mend, and a turn for eight reads** | 27.0, 27.7, 27.9 on 6.7 | 10.2, 11.0, 11.7 on 7.9 | 11.3, 11.2, 12.8 on 7.9 | 3.9, 3.7, 4.1 on 8.0 | 41 |
| No turns at all, which is the limit | 37.4, 36.6, 39.0 on 7.4 | 12.2, 10.9, 13.1 on 8.0 | 11.4, 12.4, 14.1 on 8.0 | 3.9, 3.6, 4.2 on 8.0 | 4,762 |

**So the stall was real, and the first mend ends it.** The cheaper a read's work, the worse it was. `nation`'s gateways made three times as many reads for a ballot, since they also had stubs.
But turns still cost up to a quarter of the rate, and with cheap requests over half. Each takes the queue's lock, builds a branch of its tree, and asks the runtime how many goroutines wait, which takes two more locks.

**A turn is now good for eight reads.** That gains 1.8 times with cheap requests, and 1.1 to 1.3 with dear ones, which is within a tenth of no turns.
In the measured form those eight could be any time apart. Then 16,000 idle connections could all send a request at once with no turn, so in the product a turn also lapses after a millisecond.

**On real gateways past their limit it first did harm:** receipts fell from 1,500 a second to under 500. Requests were let in faster, and queued at the desk's lock, where the queue could not see them. The bare server has no such lock.
With a slower pace of pauses they were back at 1,460, and with that lock counted too at 1,520, each in one run. So on real gateways the eight reads have no gain of their own that has been shown.

The yielding queue lost because it is always ready to run, so that no processor looks at the network: on three cores the median of its own calls rose from under 1 ms to 11.

## The rest of that run

None of these has been measured by itself.

- **Every gateway read the log at the leader.** Now more than eight share the replicas evenly. Fewer stay, since one that reads at a stalled follower is a second late with its receipts and its beat. A box began at a random replica, and now begins at its own keeper's.
  By our count the log explains only 140 of the leader's 530 MB a second. A later run showed that the lab counted each byte about three times.
- **`GetFates`.** A gateway asked three replicas each second about every voter who lingered, in case another had refused them for good. Only a seal needs that, so it now begins 30 s before the earliest close.
- **Voters went on to nine gateways** from 165 s, which we had put down to late receipts. It is when [the close came near](voters-wait-at-two.md), and is as designed.
