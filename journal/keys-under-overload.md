# Keys when processors fall short

## The problem

300 polls of 6 of 10 were requested over 23 s and closed at 60 s, with 100 operators, four replicas and one shard apart at 3 of 4, all on three cores. Version 3.1 completed all. [Edition 5](work-at-the-boxes.md) completed 248 to 289, and the rest mostly had no key in time.
All figures are from a crowded virtual machine whose speed drifted by a third between runs. So builds ran in pairs, side by side on three cores each, once. Compare only the two of a pair.

`perf`, with kernel time, found three causes.

- **A key cost about a fifth more:** 415 ms of CPU against 345. At 3 of 4 a third machine receives and checks each dealing, which is 13 ms of proofs and more of moving it. Four more processes also read each entry, and nearly every dealing had an entry of its own.
- **The pacer was blind.** It narrowed when the leader lagged, and the leader no longer checks dealings. A box says that it is behind only after 2 s. So a key took 2 to 5 s from its draw, where 3.1 took 0.7. Members take 2 s for a fault, and a fifth of the dealings went to a second carrier.
- **Preparing shares took the keys' processors.** It begins half way from a poll's key to its close. 3.1 had its last key by then. Edition 5 had not, and its keys fell from 6.5 a second to 2, since a hundred operators outweigh four boxes.

| Suspected, and not the cause | Found |
|---|---|
| The pacer leaves machines idle | 1 to 3% were idle |
| Spares' dealings | The log took 10 to 16 of them, and 8 to 13 in 3.1 |
| Page faults and garbage at the boxes | 4 ms of faults a poll, of their 140 |
| Hashing at the boxes | 15 ms, of which 1.4 at the box that fetches |

## Each change

| Change | Before | After |
|---|---|---|
| A poll's dealings travel together | 602 batches at one carrier; 151 keys after 30 s, and 257 in all | 239 batches; 174 and 268 |
| The window follows the flow of keys | A key takes 1.5 to 3.1 s; 237 copies held back and 203 words behind, at one box | 1.3 to 1.9 s; 88 and 30. These two were not a pair |
| Preparing waits while dealings are starved | 275 keys, 264 complete, worst tally 11 s | **300 keys, 300 complete,** worst tally 21 s |

The last moves work into the close, where a poll still has 30 s. That is its purpose. It also has the eager spares stand down.

**Dealings.** One waits for its poll's last for as long as it has taken since the draw, from 50 to 500 ms. On a quiet network it is then in the log before any spare asks what is missing.

**The window** is now at most the narrowest, and what became keys in the quickest key's time and half a second.

| Rejected, by reasoning | Why |
|---|---|
| Narrow whenever keys take over a second | Slow links would hold a network with idle processors to four polls at a time |
| Have boxes say sooner that they are behind | That word also decides who is blamed |
| A lower priority for the thread that prepares | The collector waits for every thread, so a starved one would stop the operator |

Where most members' links are slow and a few committees are quick, the window is narrower than it need be. An overdue draw goes ahead regardless, unless a box or the leader has been behind.

**Starved** means that making a dealing took three times its processor time, in the last 5 s. The preparing itself does not count, or it would put itself off on a machine with nothing better to do.

Two smaller changes were not measured by themselves. A box decodes a store's pieces in place, where two copies took up to 5 ms a poll. And a table of twiddles raises each root once, where that took 2.4 ms a poll in a rush.

## All together, beside 3.1

Three pairs, with the cores swapped in the second. A run of CI shared those cores, so both builds had less than three.

| | Version 3.1 | Edition 5 |
|---|---|---|
| Complete, of 300 | 257, 237, 234 | 300, 300, 232 |
| CPU of all nodes, ms for each poll requested | 549, 548, 545 | 613, 624, 620 |
| Worst tally, s | 14.7, 13.3, 17.9 | 19.9, 18.4, 19.6 |

In the third, two polls were drawn 9 s before their close, took no dealing, and ended as `KeyGenTimeout` with all ten members named, though those were running. None did so in 3.1. The logs were not kept. The cause is [inferred below](#why-live-members-were-named-inferred).
With the cores to itself, and not in a pair, edition 5 completed 300 at 640 ms and 14.5 s, and 3.1 completed 300 at 572 ms and 9.2 s.
**So here a poll still costs about an eighth more than in 3.1, and its tally is slower.** In that close one box checked 1,867 shares where its part was 1,350, since members send copies after 2 s. [Later changes](cheaper-keys.md#boxes-apart-on-full-processors) bring the cost level.

## Why live members were named (inferred)

This is from that run's history and the code. The gap in the rules was then reproduced and mended: `TestNobodyIsNamedForADeadShardAfterALateDraw`. The tie remains, and the run was not repeated.

**No dealing came** because of the queue. The pacer draws a job halfway from its request to its close at the latest, so twelve went out in 1.2 s, when keys already took 5 to 9 s. Five of their neighbours took no dealing either.

**The naming hung on a millisecond.** `drawnTooLate` excuses members only if the job waited for longer than they then had. At halfway those two are equal. That test alone sorts all twelve polls that missed their key:

| Job | Waited, s | Had, s | Failed as |
|---|--:|--:|---|
| 292 | 9.306 | 9.307 | `KeyGenTimeout` |
| 296 | 9.198 | 9.198 | `KeyGenTimeout` |
| 298 | 8.823 | 8.822 | `LedgerUnavailable` |
| 293 | 9.288 | 9.281 | `LedgerUnavailable` |
| Eight others | more | less | `LedgerUnavailable` |

**The boxes' word could not excuse them.** Where the close cuts the key window short, `window` runs from the request, and `timeOut` wants over half of that lost. But `unworked` counts only from the draw.
So after a draw at halfway or later, the shard's lost time alone is never enough, whatever the boxes say. No [false show of service](bugs/lying-box-shows-false-service.md) is needed. The tie is old, and this gap is edition 5's.

**It should follow that a dead shard has live members named,** against promise 4, with no tie at all. Take a key window of 45 s, a request 60 s before the close, and a draw 30 s before it. `drawnTooLate` is false, since 30 s is over half of 45.

**A test** needs only the rules' harness, as in `TestNobodyIsNamedForAShardThatHasNeverCarriedWork`. Set `shardsAreSilent`, and have a gateway's beat show the draw as read. Draw at halfway, a millisecond to either side, and as in the case above. Each must end as `LedgerUnavailable`.
The control is a shard that serves throughout, whose silent members must be named in the last case.

**A mend,** for edition 5 only: also excuse members if over half of the time since the draw was lost. The history does not show whether these boxes said that they were behind, so also draw clear of the tie, or let the rule allow for it.

## Where a close goes

In `rush`, two thirds of a tally lie between the total and the first share. But a poll's shares now reach the log together, so that stage has all of their making, checking, storing and logging.
A quarter of it, with 75 polls and 500 operators on six cores, had no idle processor from the total to the last result, and no handshake. So the wait is the sum below, which is flat. It is from one run, built with cgo.

| ms of CPU a poll | In all | Proofs | Largest others |
|---|--:|--:|---|
| Operators | 34 | 5.5 | The monitor thread 5, reading the watch 4.4, HTTP/2 and sockets 6, the answer's sync 2.5 |
| Replicas, with their boxes | 43 | 4.2 | HTTP/2 and sockets 10, collection 2.7, the watches 2.2, applying 1.7 |
| Gateways, and the observer | about 20 | 1.8 | |

**The aims of 50 ms, and of half of 3.1's worst tally, are missed.** They need fewer messages for each member, or a cheaper transport.

| Tried | Result |
|---|---|
| Build protobuf's tables for a close's messages while the share is prepared | Kept. That work at the close fell from 1.8 and 2.3 ms a poll to 0.6. It is moved, and not saved |
| Space a lane's batches by half of what the last one took beyond the quickest, up to 100 ms | 63 batches at one carrier, against 65. Not kept. Its patch is below |
| One eager spare in place of two | Not built. It would save about 4 ms, but with 3% of members out, five polls of 300 would wait to call a spare |

## A trap

`timerslack` does nothing in a build with cgo, which is what a plain `go build` gives where there is a C compiler. The runtime's monitor thread then takes 5% of all nodes' CPU. Compare only builds by `make`.

## The patch that spaced batches

```diff
--- a/internal/node/box/carrier/lane.go
+++ b/internal/node/box/carrier/lane.go
@@ -39,8 +39,9 @@ func (l *lane) run(ctx context.Context, fly func(context.Context, []*parcel)) {
 		l.mu.Unlock()
 		if leaves {
 			flights.Go(func() {
+				began := time.Now()
 				fly(ctx, batch)
-				l.change(func(q *queue) { q.landed(batch) })
+				l.change(func(q *queue) { q.landed(batch, time.Since(began)) })
 			})
 			continue
 		}
--- a/internal/node/box/carrier/queue.go
+++ b/internal/node/box/carrier/queue.go
@@ -10,6 +10,7 @@ import (
 const (
 	// gather is the longest that a piece waits for company. It makes for at most a hundred commands a second of each kind.
 	gather = 10 * time.Millisecond
+	longestGather = 100 * time.Millisecond
 	// batchBytes has room for a usual poll's dealings, and lets a box check one batch while the next is on its way. A single piece may be larger.
 	batchBytes = 3 << 20
 	// A command is at most 1 MiB. These are for its pieces and its results.
@@ -28,6 +29,8 @@ type queue struct {
 	errand         bool
 	flights, bytes int
 	lastLeft       time.Time
+	// These are the times that the quickest flight took, and the latest.
+	quickest, latest time.Duration
 }
 
 func (q *queue) add(p *parcel) { q.waiting = append(q.waiting, p) }
@@ -58,7 +61,7 @@ func (q *queue) next(now time.Time) (batch []*parcel, leaves bool, wake time.Tim
 // a poll's last lose nothing by waiting for it, and may so spare it a sync behind their own.
 func (q *queue) due(batch []*parcel) (due time.Time) {
 	if q.flights > 0 {
-		due = q.lastLeft.Add(gather)
+		due = q.lastLeft.Add(min(max((q.latest-q.quickest)/2, gather), longestGather))
 	}
 	if q.errand || slices.ContainsFunc(batch, func(p *parcel) bool { return p.restUntil.IsZero() }) || batch[0].restUntil.Before(due) {
 		return due
@@ -86,7 +89,12 @@ func (q *queue) fill() (batch []*parcel, full bool) {
 }
 
 // landed must be called for each batch, once the ledger has answered or the batch has failed.
-func (q *queue) landed(batch []*parcel) { q.flights, q.bytes = q.flights-1, q.bytes-sizeOf(batch) }
+func (q *queue) landed(batch []*parcel, took time.Duration) {
+	q.flights, q.bytes, q.latest = q.flights-1, q.bytes-sizeOf(batch), took
+	if q.quickest == 0 || took < q.quickest {
+		q.quickest = took
+	}
+}
 
 func sizeOf(batch []*parcel) (size int) {
 	for _, p := range batch {
```
