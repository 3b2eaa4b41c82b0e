# Making the ballot's path cheaper

**The problem.** A ballot cost 7.6 ms in `full-poll`, where its proof takes 0.24 to check. Its receipt's p99 was 4.4 s, and `crush` [passed one run of three](the-two-designs.md).
**Now** it costs about 0.7 of what it did in 2.1, against a target of 0.35. The p99 is 0.42 s. `crush` passed three runs of four.

## The roofline

Reasoned from warm timings, in ms for a ballot, at a gateway and two boxes of three.

| Three proofs | Signatures and a ticket | Hashes | An upload and two stores | Writes, a fetch and three sums | All |
|--:|--:|--:|--:|--:|--:|
| 0.66 | 0.15 | 0.10 | 0.20 | 0.15 | 1.26 |

At 2,200 a second it measures 2.84, with two stubs each: 2.3 times that. In a running node a proof takes about 0.29 ms.

## Each change

Two small loads, on a shared virtual machine whose speed moved by half from minute to minute. *Steady* is 214 ballots a second into one poll, through four gateways. *Surge* is 18,000 voters, half of them in the last 5 s, with the nodes on two cores.
Each figure is from one run, on top of the changes above it. So most are shares of a profile, which move less than times do.

| Change | Gain |
|---|---|
| Stores go in rounds of 200 ms, at the same times at every gateway | Steady: 11.4 → 6.0 ms a ballot, or 37% less if the proofs are taken as the yardstick. The median receipt rose from 0.08 to 0.16 s |
| A ballot's signatures are checked once at a gateway, and in batches | Surge: 21% → 14% of a gateway. Steady: nothing that shows |
| A handler grows its stack at once | Surge: 8% → 3% of a gateway |
| Room is cut only when requests lie unread for 0.4 s, and not whenever the processors are busy | `full-poll` gives no pause now. Not measured alone |
| A proxy's connection buffers its reads and writes | Surge: writes 15% → 6% of a gateway. A phone with its own connection gains nothing |
| Tickets are signed by the library that verifies | 40 → 19 µs each, in a loop |
| One ticket is checked, not two; pauses allow for the lag | With the buffers, Surge's pauses fell from 48,000 to 32,000. Not measured alone |
| A crowd's pauses are spread over 8 s, and not by half | The end of `crush`'s backlog, at under 800 a second: 16 → 5 s |

Surge's worst tally was 38, 38, 30 and 45 s, in the order of the builds. So the machine hid whatever the later changes gained.

## Whole workloads

These builds have the replicas' and operators' changes of the same day too. Waits are in seconds.

**Half of `full-poll`,** with 100 operators, on eight cores of the shared machine, alternately. All passed.

| | 9bda0fe7 | 92205bec |
|---|--:|--:|
| CPU for a ballot, ms | 9.23, 9.87, 10.16 | 6.24, 7.09, 6.91 |
| Receipt p99 | 0.37, 0.42, 0.56 | 0.35, 0.38, 0.42 |

**One run each,** side by side on a fresh machine of 32 cores, with 6d54a6ba. `full-poll` took 4.76 ms on 12 cores, with a p99 of 0.42. `trickle` took 15.1 ms on 8, of which the replicas with their boxes took 8.1 and the operators 4.4. Version 2.1 took 30.1 on 12.

**`crush`,** with a fresh machine to itself:

| | 6d54a6ba | 92205bec | again | again |
|---|--:|--:|--:|--:|
| Verdict | passes | **lost over a third of its voters** | passes | passes |
| Seconds for which its processors waited for the host's | 1 | 743 | 257 | 14 |
| Worst tally | 56 | | 53 | 36 |
| Receipts a second in the surge; after it, at best | 480 to 970; 2,000 | 35 to 220; 410 | 180 to 970; 1,330 | 340 to 1,530; 1,940 |

The second was stopped while auditing, so it has no report. Its host withheld about a quarter of the time that was asked for. **Receipts fell by far more than that,** since voters who come back in vain add work.

**Capacity,** at 2 of 3 with the nodes on eight cores, one run each:

| Offered a second | Taken | Receipt p99 |
|---|--:|---|
| 2,200 into one poll | all | 0.42 |
| 2,800 into one poll | about 2,450 | 13.6 |
| 2,100 into 300 polls | all | 5.2, since their keys were made meanwhile. After that none took over 0.7 |

With a box killed 1.5 s before a close, at 500 ballots a second, the worst receipt took 0.42 and the tally 0.19. With a gateway killed 0.5 s before it, they took 0.44 and 2.49.

## What failed

- **A cache of the index's recent entries** saved under 1%, and was taken out. Only a ballot's first lookup is dear, and that always missed.
- **Refusing uploads unread while the gateway lags.** At an opening with three times what one core can do, the backlog ended at 50 s, and not 42. Each refusal brings stubs, and the upload comes again.
- **Adding twice the lag to each pause.** The last voters of that opening came back 20 s after the backlog had gone.

## Wrong guesses

- *Proofs and copies are the cost.* At first proofs were a tenth of it, and hashing under 2%. Most was the fixed cost of stores with two ballots in them.
- *Cheaper ballots would cure overload.* They give it more room. But each voter of a crowd still sends four first stubs, and about half of a gateway's time in a surge is HTTP.

## What is left

- **A network does not keep 95% of its best rate in a surge.** It keeps about half at a close, and about two thirds at an opening. Fewer first stubs would let two liars shut a voter out.
- Not tried: raw frames to the boxes, whose calls take about 6% of all nodes' time at 2,000 a second; and reusing the 74 KB that checking a proof allocates, which is up to a fifth of its time.
- Writing segments took 14% of the replicas' time in `full-poll`'s surge, on a fresh virtual machine. It took about 3% on the shared one. Why was not found.
- A gateway could leave proofs to the boxes, and save a tenth. That drops a check, and lets one false ballot cost Q boxes a whole store, so it was not built.
- While voters wait for one shard, closing polls of every shard wait for their rounds.
