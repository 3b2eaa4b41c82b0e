# Making overload cost only time

**The problem.** `crush` [lost a third of its voters](boxes-first-timings.md), and its gateways never recovered. [ballot-path.md](../docs/ballot-path.md#under-overload) has the result.

Every figure is from one run, on a 32-core virtual machine whose load from other work was 20 to 110. That moved costs by up to half, so trust only large differences.
Each change was measured on top of those before it, and not alone on the first build.

## Where the time went

In a collapsed gateway, signatures were 15% of the time, and proofs under 5%. The rest was HTTP/2, goroutines and memory. 5,248 voters sent 140,000 stubs.

| CPU, for one voter | Must cost (reasoned) | Costs (measured) |
|---|--:|--:|
| A date | a share of one read | too little to see |
| A first stub: two signatures checked, one made, one request | 0.13 ms | 0.3 to 0.45 ms, of which signatures are 0.12 |
| Waiting, for any time | one more request | before: 2.5 writes a second at each gateway, and a stub whenever one was late. Now about four more stubs in all, in `crush` |
| A ballot, at a gateway and three boxes of four | about 2 ms | about 5 ms |

`crush` brings 770 voters a second to each core, which leaves 1.3 ms for each. A slow gateway looks like a dead one, so they try all four.
**First stubs alone thus take more than all the processors.** No order among parsed requests can date them in time.

## `small-crush`: one core

| Change | Acknowledged, of 5,248 | Owed and lost | Gateways' CPU s |
|---|--:|--:|--:|
| None | 1,841 | 3,132 | 88 |
| 1. A pause, in place of a held stub | 3,009 | 1,967 | 52 |
| 2. Ask for room first; 3. little room while the gateway is behind | 4,460 | 510 | 25 |
| 4. Fewer and larger stores while voters wait, and a poll may use the others' idle share | 5,232 | 0 | 18 |
| All of the next table too; two runs | 5,234; 5,239 | 0 | 18; 16 |

Change 2's own run was void, since the lab had too few cores.

## `crush`'s surge: two cores

16,667 voters in 11 s, at the toy profile, with four gateways, of which one is killed. Runs that had plainly failed were stopped.

| Change | Outcome |
|---|---|
| 1 to 4 | 12,000 goroutines in a gateway, stubs evicted, beats lost, 30 receipts a second |
| 5. Check a stub at once, and not in the processors' queue; without 2 | The same |
| 250 streams to a connection. Not kept | Worse: the beat's loop ran once in 7 s |
| 6. Connections take turns to be read | 250 goroutines, and no beat lost. A stub cost no less, and over half were read only after the close |
| 7. Read ahead and date the bytes; without 2 | About 11,000 counted. Most of the rest were timely, and ran out of time |
| That, with 2 | About 4,100 counted. Pauses were at most 30 s, so voters came back at 800 a second, to every gateway |
| 8. Pauses of up to two minutes, and mostly long, so that a voter comes back to one gateway | About 8,300 counted. Voters repeated their unread stubs after 4 s, and threw the first answers away |
| 9. Repeat after 16 s; 10. fetch no receipt for a request that has lain unread for a second | **Passes.** 16,616 counted, at 500 a second once the stubs were read |

## `crush` itself, on two cores

| Voters | Build | Outcome |
|---|---|---|
| 33,333, its load for each core | 1 to 10, with the host's load at 75 | **Fails,** losing about 12,000. The lag passed 16 s, stubs were repeated, and 85 receipts came a second. Voters were still asking their fate 110 s after the seal |
| 25,000 | 11. Repeat after 64 s; pauses may take nine tenths of the time left | Passes. The worst tally took 49 s |
| 33,333 | the same, with the host's load at 20 to 50 | Passes. The last receipt came 55 s after the close, of 60. A gateway took at most 207 MB |

The whole of `crush` was not run.

## More than can be done

`small-crush` with 18,000 voters, at the toy profile, brings 900 a second to one core. It fails the checker: 14,172 were counted by close + G, and 4,054 who were owed were not.
It did not collapse. Receipts came at 200 to 330 a second for most of the backlog, the result warned, and every voter had an answer within 20 s of the seal.

## Options that lost

- **Hold stubs, with ever rarer signs of life.** That keeps voters in order, but each holds 26 KB and a stream. The budget ends at 33,000, and Go's HTTP/2 server walks all of a connection's streams for each frame: 8% of the time at 1,000.
- **Ask for room first in every poll.** It adds a round trip near each close. At 80 ms the simulation's receipt took 0.49 s of the 0.47 allowed, and its seal 0.60 of 0.56. So only polls of over 4,096 do it.
- **Try no third gateway while two have given a pause.** That would spare first stubs, but two liars could then keep a voter from an honest gateway until the close. Not built.
- **Stop the gateway's clock while it is behind.** Late ballots would be counted. Not built.

## Wrong guesses

- *The queue of ballots shows overload.* It was short throughout. The backlog was in the sockets, and the gateway went on giving room.
- *A request is dear only because thousands are under way.* With 200 it cost the same.
- *Half a minute is long enough for any pause, and 16 s for any answer.* Each fixed cap became the size of crowd at which the collapse began again.

## What is left

This is as it stood then. [Later work](cheaper-ballot-path.md) changed some of it.

- **While the surge lasts, receipts fall to a sixth of the best rate,** since stubs go first. In `small-crush` they fall to under a half. Cheaper stubs are the cure. Checking signatures in batches, and joining writes, would each save about a tenth.
- Three caps remain: input that lags by 30 s loses its dates, a stub is repeated after 64 s, and a pause lasts two minutes at most.
- A small poll that closes during another's crush waits for the unread input: the median tally took 17 s.
- In a crush of many small polls, first uploads are still sent unasked.
- The pace at which voters are called back starts from a guess. On machines that are much slower than that, many come back in vain.
