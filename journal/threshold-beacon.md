# A threshold beacon, and a founding with no trusted machine

## The problem

Every replica held the beacon's key, so any one could try out requests in private until it liked the committee. [drand](draw-and-beacon.md#drand) was the way round that, but cost 3 to 6 s a poll, and a lying
leader could backdate a request to a round that it knew. And one machine made every replica's keys. Now k replicas' parts make a beacon, and drand is gone.

## The arithmetic

One core of a crowded machine.

| ms | circl | gnark-crypto 0.21 |
|---|--:|--:|
| a part | 0.29 | 0.12 |
| decode a part and scale it | 0.32 | 0.13 |
| verify | 2.1 | 0.92 |

gnark-crypto is over twice as quick, but does not promise constant time, and a replica multiplies by its share whenever a stranger pays for a request. It would save a few milliseconds of a poll's 1,300. We kept circl, which we had.

## Who combines

Sending parts to the leader alone is least work. But every replica verifies a draw as it applies it, so a rush of 300 would stop each one's applying for 0.6 s in all (computed), while other polls close.
So parts go to all, and each replica combines and verifies ahead of time, on one processor, oldest job first. It remembers the result, and applying the draw is a lookup. A new leader has the beacons at once.
Parts are verified singly only when their beacon fails, since that would be k pairings more.

300 requests in one second, at the toy profile so that the beacon weighs as much as it can; 30f8679 against its parent, side by side, three times, **on a crowded machine** (load 64 to 106 on 32 cores). Medians.

| | To the key: median; worst | Replicas' CPU for a poll |
|---|--:|--:|
| 2 of 3 | 2.70; 4.51 s → 2.72; 4.38 s | 199 → 205 ms |
| 5 of 7 | 3.27; 5.77 s → 4.33; 6.45 s | 383 → 399 ms |

Seven replicas and both builds shared 18 cores, so the second row's extra second is probably the burst of 300 × 3.5 ms on each replica, with no idle core to take it. We did not confirm that. At the standard
profile draws are [held back](pacing-draws.md) for longer than that anyway; it was not measured there. A lone request also waits
to be cosigned and for its parts, which is one round trip (reasoned).

## The founding

- **Three rounds, and not two.** Values cannot be sealed before the keys to seal to are known, so two are the least, and a third to finish. The first also carries the hash of each keeper's commitments. Without it, at 2 of 2 the
  second dealer could choose a constant term that cancels the first's, still give the one honest replica a value that verifies, and know the whole key.
- **No complaints, and nobody is left out.** Key generations for running systems go on without a faulty dealer, which takes more rounds and a broadcast channel. A founding needs all its keepers anyway, so any fault ends it.
- **One check by hand.** The network's id covers every key, so comparing it shows any card that was changed on its way.
- **That was not quite enough.** Whoever carries the files could show a keeper false cards, keep the values that it deals, and then show the true ones; the ids would match, and that keeper's polynomial be known.
  So a keeper notes the cards that it dealt to, and refuses any others.
- **The seed is erased at the end**, which also makes the command refuse to run again. Otherwise running it after a lost disk would stamp a blank folder as a founder's, and that replica would vote with no memory.
- `found alone` runs the same three rounds for every keeper, so there is one way to found a network, and every test uses it.

## Beacons on several processors

A replica made its parts and combined beacons on one goroutine, which bounded the draws a second however many cores it had. One beacon for each tick's requests would lift that, but both verifiers of version 3.1 would call every committee wrong, and a leader that picks the batch could get two beacons and choose. So the format stays, and a replica now works on as many of the oldest jobs at once as half its processors.

`go test ./internal/node/ledger/drawing -run NONE -bench Rush -benchtime 1x` signs and combines 200 jobs at k = 3 of 5. On four Xeon cores of a crowded machine, in three runs:

| At once | Draws a second |
|--:|---|
| 1, as before | 144, 170, 202 |
| 2 | 247, 224, 300 |
| 4 | 447, 435, 443 |

That is the table alone. A whole network's rush was not timed, and its pacer may hold draws back first.
