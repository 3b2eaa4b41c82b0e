# Members' copies through the replicas crowded out the work

**Found** by an independent test of version 4.0's speed. Two networks of 400 polls closed while their machines were full. Members sent about 50 copies of shares a poll through the replicas, which took 60% of the replicas' time, and almost no poll ended for 50 s.

**Shown again** with 400 polls of 6 of 11 and all nodes on one core: some 2,000 detours for 64 results. On simulated time, with 1.7 s added to every packet of the boxes, all 330 shares of 110 polls were copied, and no poll ended sooner for it.

**Cause.** Each piece judged by itself, and by the clock.

- A box that had the piece, and was late with its next sign of life, was taken to have lost it.
- A shard that had not answered in 3 s was taken to be out of reach. The member withdrew the piece from it, and sent all later ones to the replicas.
- A replica that lagged said that it lacked what the log had, and so drew a copy.
- A replica can only give a copy to the same boxes, and tries each of them in turn.

**Fix.**

- A box that has answered is taken to have the piece for 20 s, or until its call ends.
- In a rush, or while a replica says that it is swamped, the piece stays on offer at the boxes, and the operator's detours are rationed (`courier/ration.go`). One goes at once. If it was *needed*, four more may: the log belied the carrier, or the copy got through while no box had answered. A quick look that shows no need allows one more. After anything else the next waits 6, 12 and at most 24 s.
- All members choose the poll with the earliest deadline and lowest number, since it needs t of them.
- A replica catches up before it answers that look.

| 110 polls of 2 of 3, 20 ms apart, on simulated time | Before: copies; slowest poll | After |
|---|--:|--:|
| Boxes 1.7 s late | 330; 17.2 s | 15; 17.1 s |
| Every box says that it has logged each share, and has not | 254; 3.3 s | 251; 3.5 s |
| No member can reach a box | 253; 3.3 s | 253; 3.9 s |

The ration was [narrowed later](rationed-shares-outwaited-their-poll.md#the-delay).

**Cost.** The last two rows: there each member has all 110 shares withheld. And if, in a rush, boxes go on saying that they are at work on pieces that they never log, and the member can reach no honest one, it gets only one past them every 24 s. Operators of 4.0 send as they did.

**What failed, or was not built.**

| | Why |
|---|---|
| One detour at a time, the next when it ends. Or a lane at the replica | By reasoning: the oldest piece is the one that is about to be logged anyway, so its turn is short, and every piece gets one |
| A copy is needed if it is answered within 1 s | Tried. Members chose different polls, a lone share took 1.1 s, and withheld polls did not end in two minutes |
| Two more for each that was needed | Tried. The last row took 4.5 s of the promised 5 |
| A replica that lags refuses copies unread | By reading: a share is small enough to be sent unasked, and a refusal sends it to the next replica at once |

**Tests.** `TestBoxesThatAreLateInARushDrawFewCopies`, and for the cost `TestWorkThatIsWithheldInARushGetsThrough`, in `internal/node/operator/courier`.
