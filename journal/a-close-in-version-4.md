# What a replica of version 4.0 pays for a close

[`federation`](federation.md) took 29 to 55 s against a limit of 1.7, and the replicas set its pace. Before changing anything we counted what a replica does for one poll, by who asked for it, and tried five crude prototypes. All figures are of version 4.0 (9eb29e66).

**No design that was tried gave three times.** The five together cut the replicas' CPU for a poll by about 1.5 times. About half of a replica's time is checking, applying and storing, which every signer must do, so even one that served nobody would be only twice as fast.

## The method

One machine runs four replicas, two shards of boxes and 200 operators as processes, on 16 cores. Some hundreds of polls of 6 of 11 close at once. During the close, busy loops leave each replica a quarter of a core, since with a whole one the other nodes fill theirs first. With *faults*, the leader dies and one follower loses half of its share.
Causes come from CPU profiles taken during the close, and counts from counters that were added for the study.

The unchanged leader cost 1.8 to 5.6 ms a poll, by how busy the host was, and alternate runs showed only that noise. So two builds always run at once, on the same cores.

Unlike `federation`, this has no distance, free syncs, 4 streams of the log at the leader in place of 16, and observers on the leader. The toy profile leaves the counts alike, but its total is 1.7 KB and not 13.

| Prototype | While polls wait in line |
|---|---|
| 1, rounds | The log has 20 rounds a second, not 100 |
| 2, batches | Boxes call seldom, only one brings a total's bytes, and the leader verifies a call's signatures together |
| 3, members | The carrier proves the total and the end to the first t members. The replica remains the fallback after 2 s |
| 4, observers | A gateway makes observers' proofs from the log that it follows |
| 5, lean | Always: a sealed poll's record is not rewritten until its end, and members' keys stay unpacked |

## Where the time goes

Milliseconds a poll at the standard profile, over three pairs of 300 polls. Figures under 0.1 are rough.

| Cause | Leader | Follower | Leader, with all five | Follower, with all five |
|---|--:|--:|--:|--:|
| Signatures in commands | 0.56 | 0.34 | 0.39 | 0.26 |
| Decoding and rules | 0.31 | 0.21 | 0.23 | 0.24 |
| Storing | 0.38 | 0.43 | 0.24 | 0.31 |
| Raft's messages, and cosigning | 0.44 | 0.30 | 0.42 | 0.27 |
| Boxes' calls | 0.50 | 0.05 | 0.48 | 0.04 |
| Members | 0.22 | 0.44 | 0.08 | 0.21 |
| Observers | 0.41 | 0.04 | 0 | 0.03 |
| The log's streams | 0.06 | 0.04 | 0.07 | 0.03 |
| Garbage | 0.22 | 0.12 | 0.16 | 0.12 |
| Gateways, scheduler, the lab | 0.38 | 0.28 | 0.37 | 0.25 |
| **In all** | **3.48** | **2.25** | **2.44** | **1.76** |

No flush of the database fell in these closes. Where one did, it added about 0.35. The first three rows and that flush are what every signer must do: 1.6 of 3.8 ms at the leader, and 1.3 of 2.6 at a follower.

| For one poll | Counted | Least, by reasoning |
|---|---|---|
| Entries | 2.8: a total, work, half a tick | 0.1, in batches |
| Leaves | 4.8, of 2 KB | 3 |
| Signatures verified | 14 | 7, the authors' |
| State written | 42 keys, 32 KB: the total, the record 3.4 times, 8 operators, 5 accounts, 6 hashes | 15 keys, 18 KB |
| Raft's log | 16 KB; 1.3 syncs with the floor's | 15 KB |
| Copies of the total brought to the leader | 4 | 1 |
| Members' watches, at all replicas | 17 updates with proofs, 143 KB | 0 |
| Observers' watches | 4 proofs of 24 leaves, 64 KB | 0 |
| Proofs made by each replica | 2.4 | 0 |
| Calls at the leader | boxes 1.9, members 0.3, gateways 0.2, public 0.1 | 0.2 |
| Sent by the leader; a follower | 135; 55 KB | 50; 5 |
| Allocated by the leader; a follower | 2,500 objects, 554 KB; 1,470, 325 KB | perhaps a quarter |

## What the prototypes gained

Each cell lists pairs, as unchanged → changed. They have 500 polls at the toy profile, unless they say otherwise. All of these passed the checker.

| Prototypes | Leader, ms a poll | Follower | Polls a second | Gain in all replicas' CPU |
|---|---|---|---|---|
| 1, 2 | 4.2→4.5, 1.9→1.5, 5.6→4.5 | 3.4→3.2, 1.3→1.1, 4.4→3.6 | 60→58, 142→170, 43→55 | 1.04, 1.27, 1.24 |
| 3, 4 | 3.0→2.4, 3.0→2.6, 2.6→2.7 | 2.4→2.1, 2.1→1.9, 2.0→2.1 | 89→108, 87→98, 95→97 | 1.19, 1.13, 0.98 |
| 5 | 3.2→2.9, 3.9→3.4, 2.1→2.3 | 2.4→2.0, 2.1→2.1, 1.6→1.5 | 83→87, 68→67, 119→112 | 1.16, 1.07, 0.98 |
| All | 3.5→1.7, 3.2→1.8, 5.3→3.4 | 2.9→1.6, 2.5→1.4, 4.4→2.6 | 81→127, 94→134, 43→58 | 1.92, 1.78, 1.65 |
| All, profiled | 3.5→1.8, 5.0→3.1, 4.3→2.8 | 2.4→1.4, 3.9→2.4, 3.5→2.2 | 85→136, 51→69, 62→78 | 1.77, 1.60, 1.55 |
| All, standard | 4.6→3.4, 3.4→2.2, 2.3→1.7 | 2.9→2.3, 2.1→1.7, 1.7→1.3 | 100→100, 81→102, 116→139 | 1.31, 1.31, 1.33 |
| All, with faults | 3.6→2.2, 4.2→2.1 | the slow one: 2.1→1.7, 2.5→1.5 | 61→76, 55→84 | 1.50, 1.81 |
| The same, with half a core | 5.7→4.4, 5.9→3.9 | the slow one: 3.6→3.0, 4.1→2.8 | 65→60, 52→67 | 1.21, 1.44 |

- **The toy rows flatter.** In the profiled pairs a flush fell in the unchanged build's close, and not in the other's. Without it their 1.64 is about 1.45.
- The standard row understates, since few of 300 polls wait in line. Its first pair, and the last row, were limited by other nodes.
- Prototypes 3 and 4 alone cost boxes and operators 19 to 45% more. With all five it is about 10%.
- One more pair gained 1.73, and showed that 0.1 to 0.4 ms is only put off until after the last tally.

## What failed

- **A collapse.** Two standard networks of 400 polls closed while keys were still being made. The unchanged one completed 362. The one with all five prototypes completed 139, and ended almost none for 50 s. Members sent about 50 copies of shares a poll through the replicas, and their calls took 60% of the replicas' time. The unchanged build had the same storm at 30%, and recovered. It was not run again.
- Three pairs with faults and four longer runs failed the checker, changed or not. The host was busy, and polls lacked their keys at the close.
- **Telling members late of a poll's end backfires by itself.** One that hears of no end within 3 s of its share asks Q replicas. That made 14 look-ups a poll, until the carrier proved the end.
