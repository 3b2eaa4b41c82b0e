# Fifth review: the simulation's failed seeds, and leads about the ledger

**The nine seeds** of [the fourth review](review-4-ledger.md).

| Seeds | Cause | Outcome |
|---|---|---|
| harsh 53012596, 53010428 | A liar dropped shares late in a window | [Mended](share-dropped-late-in-its-window.md) |
| harsh 53016165 | A liar dropped dealings in the 1.5 s of a late draw | Passes with the same fix. So short a window [can still be lost](election-after-a-late-draw.md) |
| harsh 53019815 | The gate waited for the blobs of a peer whose disk had hung | [Mended](gate-waits-for-a-failed-peer.md) |
| 52009982 | An election, and then the gate's round trips, on slow links | [Open](gate-waits-for-a-failed-peer.md) |
| harsh 51001647, 51004398 | A liar and a cut kept the time from a gateway | [Open](liar-hides-the-time.md) |
| harsh 53019792 | Starved replicas, and a change of leader. Its liar had no part | [Open](starved-replicas-seal-late.md) |
| harsh 53000937 | Three replicas of seven stopped applying, with 1.6 s left for a key | [Open](lag-blames-a-short-window.md) |

**New seeds,** with the fixes of the gate and the seat: 1 failed of 40,000 plain, and 4 of 45,000 harsh. None gave a wrong tally. 62001395 is [starved replicas](starved-replicas-seal-late.md), and harsh 64012815 [the gate](gate-waits-for-a-failed-peer.md) at 2.01 s.
The other three fail without those fixes too. In 64004219 a cut held back [a gateway's "in line"](slow-ticket.md) until after the seal, and two ballots were lost. 64022939 is [a lone replica](lone-replica-outlives-everybody.md), and 64026891 a liar in [a key window of 1.6 s](lag-blames-a-short-window.md).

**Leads.**
- *A resumed watch at a replica that lags* now has a test, which fails if the watch passes over small changes before it has caught up.
- *A member noted its loss only after its check.* True, and [mended](batch-accepted-after-its-loss.md). The test used to wait for the note, and now demands it as soon as the piece is back.
- *The simulation's judge took a voter who [found the line full](full-line-called-late.md) for one who was left in it.* True; no drawn schedule fills a line. For such a voter, and no other, it now demands that the release says that somebody was turned away.
- *A plan that is applied again after a kill and a start* no longer [costs the old database](plan-applied-after-a-start.md).

**Changed tests,** which nobody else has checked: those two, the gate's limit (stricter), and the seat's scenario `liar`.
