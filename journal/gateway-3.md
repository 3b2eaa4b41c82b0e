# The gateway of edition 3

**The problem.** Version 2's line decided batches, members, holds, marks and tickets in one type of 67 fields. Edition 3 needs three things of a gateway: to say whom it awaits,
to bound its work, and to get rows into the log. [ballot-path.md](../docs/ballot-path.md#at-a-gateway) has the result. It did not solve overload: see the last section, and [what came next](overload-costs-time.md).

## Choices that models made

These figures are from timed and fluid models, and not from nodes.

| Question | Lost | Chosen |
|---|---|---|
| When is a voter cleared? | When their bundle is sent. With the draft's other rules, 343 of 206,750 runs with one fault lost a ticket's holder, all unwarned | When the log has the row: none lost, and the seal no later |
| How long is the queue? | 32,768 places. With 200,000 voters in 5 s, at 5,000 a second, each ballot was stored 3.7 times and the queues emptied in 150 s | A second's work: once, and 40 s. The real queue takes 41 s in that story |
| A gateway whose log lags | It falls silent at W. Of 49,140 runs with lags of 2 to 7 s, 1,365 lost a voter | Beats and bundles say how much was read: none |
| A stub that finds no room | Refused, and repeated each second. A crush cleared in 58 s, and lost 69,700 of 70,000 if stubs went first | Held open: 11 to 14 s |

## Choices made in building it

- **Rows from before a run.** Reading every open poll's rows would cost up to 750 MB for each day of them. So the gateway asks Q replicas about just the voters who come, 256 at a time, and only for polls older than the run.
- **A voter who first comes after the close** may be a stranger, with tickets for counted ballots. To await none until they are vetted would lose honest ones when the ledger is slow. To await all would let the stranger hold the seal one question at a time. So they are awaited until one has been in vain.
- **A voter is a pass, and not a number.** Otherwise the thief of a replaced link could take the new link's place, or end the wait for it with a false proof.
- **An upload's bytes count only if it shows a ticket,** since anybody can copy a header.
- **Knocks go to `--url`,** and not to the URL under which a request lists this gateway: anybody can request a poll that names its key.

## Wrong guesses

- *Refuse ballots whenever their shard is silent for W.* Boxes fail with the ledger, so a 23 s outage lost a voter who had left. That time no longer counts.
- *Wait for a box twice as long as the last store took.* A hung box made stores slow, and so earned more patience: a receipt took 2.3 s. It now goes by the quickest box.
- *A fixed window of 2,048 ballots is a fraction of a second.* On a slow machine it is tens of seconds. It now follows the time that stores take.

## Overload on one core

Three replicas, two gateways and fifteen operators shared one core of a machine whose load was 40 to 90. One poll took ballots evenly, beside six small ones. Each row is one run, so they compare only roughly.

| Build | Offered | Outcome |
|---|---|---|
| A window of 2,048, and a queue of 1,024 | 8,248 ballots, 210 a second | Behind from the first seconds. 4,048 lost. Clients sent 1.6 times the ballots' bytes |
| A window of 64, by accident; stubs wait for a processor | the same | Median receipts under 1 s for 18 s, and then it fell behind for good. Stopped by hand |
| The window that adapts, as committed | 5,248, 270 a second | About 1,400 counted. Most others had no last answer 45 s after the seal. Stopped by hand |
| That, with signs of life that slow from 0.4 s to 6.4 s, and a voter who waits to match. Not committed | the same | 2,636 counted, and everybody answered |

In a profile of a gateway that had fallen behind, checking and entering requests was a tenth of its time, and most of the rest was HTTP/2 and memory. Two things remain:

1. **A waiting voter costs some requests or writes each second,** so a backlog takes the time that would clear it. Once signs of life are late, voters also hang up and send again. The last row is a mend for that. It changes the wire, and a voter would no longer notice a dead link within W.
2. **A stub is dated when it is read.** In the last row, voters who sent 10 s before the close were `TooLate`. The likely cause is that their stubs lay unread behind uploads, on the lab's few shared connections.
