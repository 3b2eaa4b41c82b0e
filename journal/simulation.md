# One simulation of the whole network

Version 1's gateway and operator read the clock themselves, so their faults showed only on real processes: one run a minute, never twice the same.
Each failed run left a timer behind, and the tests that timed them had to excuse a busy machine. With lines, holds, seats and the voter's policy as cores,
all of them can run with the rules and the replica under one seed. [The manual](../docs/simulation.md) says what it does. Its author wrote none of the cores.
Every figure here was measured in it, unless it says otherwise. [The last part](#edition-3) is of version 3, and the rest of version 2.

## Choices

| Question | Chosen | Why not otherwise |
|---|---|---|
| Who judges? | the lab's checker, on a history | a judge of its own could be easier without anybody noticing. As it was, the simulation tested the checker too |
| The drivers | written again, after the real ones | the real ones have goroutines, sockets and Pebble. `testing/synctest` gives them simulated time but not a repeatable order. Not tried |
| Signatures | real for releases and lapses only | a forged seal must meet the real check. Real cosignatures would have cost about three times the rest of a schedule (estimated) |
| The rules | a state for each replica, replayed at each restart | one shared state is cheaper, but a lagging replica's answers are part of what is tested |
| Size | up to 24 voters, and a close at 6 s | 10,000 events and about 19 ms of one core. The faults that it found needed two or three things at once, and no crowd |
| Showing that it can fail | `go test -overlay` on the source | the product has no switches |

The second row is the price. Three of the faults below were in real drivers, and showed only because the copies were faithful. Each got a test on the real code as well.

## What it found

The lines, holds, seats and policy never gave a wrong tally, a fork or a second answer. These cost voters, or a poll.

| Fault | How often | The cause, and the cure |
|---|---|---|
| A network's only replica, cut off, sealed a poll on every line | 47 in 6,000; 14 lost owed ballots | silence counts while a replica has a leader, and a lone one always has. It now needs somebody else to get through first |
| A liar's `Gone` reached voters | about 15 in 6,000 | it was believed with no proof after the close. Now only once the retention can have ended |
| A liar's refusal of a poll reached every voter | 4 in 40,000 | "ask k replicas" preferred the next, and the pool fell back to the liar if that was down. Now k different ones must agree |
| A poll failed with all its members live | 1 in 40,000 | after a split they thought only the liar fit, so each try "elsewhere" went back to it while the pause doubled. A retry now insists on its replica |
| In line, and then `TooLate` from the same process | 4 in 40,000 | the voter sent again just as the answer left. The lane now keeps a bit for each serial that was in line |
| A poll with too few ballots failed late | 1 in 12,000 harsher schedules | starved replicas waited 6 s for a dead gateway, which is all that the promise allows. Now 4.5 s |
| A member never learnt that its poll had ended; a key was not made in time | 3 in 200,000 | my first "insist" kept an order that health reshuffled, and a seat's tries could rise by three among three replicas. Now they rise by one, round a fixed ring |
| A quorum came back, and had no leader for 2.1 s | 1 in 200,000 | a paused leader woke to its successor's old heartbeats and refused one campaign, and the next was spaced by the whole outage. That spacing now starts afresh: the worst receipt went from 1.88 to 1.10 s |

**My first cure for the lone replica was wrong.** Members were to be its witnesses, with the probes that they send around a close. Those stop after 3 s, so a replica that
came back later heard nobody, and an empty poll hung for 20 s. It took faults four times as long as the usual ones to show that. Now the replica ends its watches when it needs a caller,
and the members need know nothing of it. The other way out, to hold such a poll until close + G, breaks the limit on when a seal is due.

Three times it was the checker that asked the impossible: see [changed-tests](changed-tests.md#changes-to-the-checker-after-the-simulation-failed-by-it).

Seeds 1 to 200,000 were run six times, each on the code of its moment. A change to a core or a driver changes how a seed plays out, so each cure has a test of its own.

| Run | Failed | |
|---|--:|---|
| the first, stopped at 142,875 | 0 | 12,000 harsher schedules, run beside it, had failed twice: 400 voters, faults four times as long, or twice as many. Once cured, those all passed |
| the second | 4 | the last two rows above |
| the third, with the cures of 48c7c0f and fe4b408 | **0** | 250,035 polls, of which 217,493 were complete and 24,557 cut short. 2,353,315 receipts. 156,402 valid ballots were lost, none of them owed. 63 core-minutes |
| the fourth, on a late build | 2 | both with a replica that refuses falsely. It answered for others that were down, so a member's pause between fetches doubled until it slept through its window. While dealings or shares may be due, that pause now stops at 0.8 s |
| the fifth, with that cure; and the sixth, once [a reviewer](check-of-version-2.md#what-reading-found) had shown that it must cover pauses that begin before the close | **0**; **0** | 217,493 complete and 24,570 cut short; 156,346 lost, none owed |

The faults that the second run found were there in the first, which missed them. So a clean run bounds a fault's rate, and no more.

## Can it fail?

Twenty mutants of the product each fail a schedule: four of holding, six of lapses and the seal's proof, nine of the first four rules on clashes, and the false `Gone`.
The slowest is caught by seed 806, so the sample that CI runs would catch them all.
**The fifth rule on clashes is the audit's, and the simulation does not catch its removal**, since the audit needs real proofs. Its two mutants are put to the audit's own tests, which catch both.
The simulation checks the same things of the log by itself.

A receipt that ignored the leaf's marks at first lasted until seed 3,171: the replaying gateway's honest refusal nearly always came before its false receipt. It now lies there too.

## What time costs

The worst over several seeds and all five sizes, in seconds. [The limits](../docs/simulation.md#limits-on-time) are a little above these.

| | 0 ms | 80 ms |
|---|--:|--:|
| a receipt: alone; in a surge | 0.012; 0.256 | 0.417; 0.657 |
| the seal after the close: nobody in line; in a surge | 0.000; 0.047 | 0.040; **0.411** |
| the tally after the close: the same | 0.037; 0.078 | 0.784; 1.153 |
| a receipt when the leader is killed; loses its power | 0.210; 1.034 | 0.916; 1.696 |
| the tally when it loses its power at the close | 0.914 | 2.765 |
| a receipt; the tally, after a total outage (5 of 7) | 0.066; 0.528 | 1.256; 2.037 |

Sealing was to add under 50 ms with nobody in line, and does. It was to add under 0.3 s to any poll, and **at 80 ms it does not**: the last batch and the release take five round trips.

## Releasing early

The alternative is to stop the line a second before the close, put the releases in the log meanwhile, and seal at the close itself. It is built in 3393c06 and taken back in be6104c.
Fifty healthy polls of 600 voters, open for 30 s, half with even arrivals and half with a surge:

| | The seal, median | The tally, median; worst | Voters lost of 30,000 |
|---|--:|--:|--:|
| holding, 0 ms | 0.015 | 0.046; 0.056 | 0 |
| early, 0 ms | 0.000 | 0.026; 0.027 | 3,087 |
| holding, 80 ms | 0.370 | 1.088; 1.129 | 116 |
| early, 80 ms | 0.000 | 0.742; 0.744 | 3,272 |

It saves 20 ms nearby and a third of a second across a continent, and turns away everybody who votes in the last second: a tenth, in so short a poll. The 116 were sent
under half a round trip before the close. It is only an earlier close that voters were not told of, so holding stays.
The experiment was not finished: 19 of 2,000 faulty schedules failed with it, which I did not trace.

## Edition 3

The lines and holds were to be deleted, and the new desk, bundler and box have goroutines, so they cannot run on one thread. Bugs had also hidden in drivers that were only copied here.

| Option | A schedule, on one core | 200,000 on 32 cores, by arithmetic | |
|---|--:|--:|---|
| Cores, fed by stand-ins | 35 to 42 ms | 5 minutes | kept, for numbers, liars, pauses and limits on time. The stand-ins are simpler than the drivers, but still written twice |
| Whole nodes in a bubble | about 3 s | 5 hours | added, for the drivers. Its profile is flat: TLS, HTTP/2, files and the founding each take about a tenth, so false proofs would not make it fast |
| Making the desk, bundler and box into cores | | | not tried |

Both play the same schedules for one judge. The checker knows nothing of rolls, moves or changes, so `sim/judge` checks those by the log, and translates.

**I had taken it that real goroutines cannot replay.** They do, on one processor with no collector, once the build's runtime has one fixed random stream and no preemption.
My first eight edits replayed five seeds of six, and one failure showed only from the same folder. Maps keyed by pointers, such as a context's children, went by addresses.
With all addresses hashing alike, ten of ten replayed, and so did a failure from another folder. The edits fit Go 1.26, and a plain test says when one no longer does.

### What it found

Neither gave a wrong tally or a fork.

| Fault | How often | |
|---|---|---|
| [A lone replica that was cut off sealed over its voters](bugs/lone-replica-seals-while-cut-off.md) | 21 in 3,600 | mended |
| [A replica that drops beats ended sound runs](bugs/lost-detour-ends-a-run.md) | 4 in 4,250 harsh | mended in the main, at the third try |
| [A late stub kept a revoked voter awaited until the close + G](bugs/late-stub-stops-the-questions.md) | 3 in 2,500, with no fault in two | mended |
| [A false ballot made the seal warn](bugs/false-ballot-makes-a-seal-warn.md) | 14 in 3,600 | known, and mended meanwhile. Whole nodes then showed it once more, after an upload that was refused as `Overloaded` |
| [A hung leader takes a short poll's draw](bugs/election-after-a-late-draw.md) | about 1 in 2,000 harsh | open |
| [The tally is three or four round trips later](bugs/tally-waits-for-the-boxes.md) | always | open |
| A gateway that was cut off names the sound ones as out of reach | 1 in 100, on whole nodes | left, and the judge now allows it. To ignore knocks made out of touch would hide a dead proxy during an outage of the ledger |

Before the last of these mends, 3 of 2,500 new plain seeds failed on cores, and 3 of 1,500 harsh ones. No owed ballot was lost. After it, none of 2,500 more plain seeds failed. On whole nodes some 300 seeds have been run.
One of those asked the impossible: a request took 2.5 s to get past a cut gateway, and the first close was at 3 s. So there a close is put off by only a second.

### Can it fail?

The seed is the first that failed, with a few running at once.

| Mutants on cores | Caught by seed |
|---|---|
| The seal: at the close; no limit; an awaiting beat clears; an early beat clears; an outage ends runs; a lone replica; no warning | 3; 20; 4; 3; 94; 98; 167 |
| Awaiting: no ballot in hand; no voter with a ticket; no ticket honoured; nobody late; no waiter invited | 1; 17; 78; 3; 221 |
| Rows: a turn twice; a replaced pass; a new pass freezes a vote; no most weight; no path; a new pass after voting | 3; 3; 74; harsh 2; 13; 4 |
| A change is not added; boxes need not agree; one box will do; a beat needs no signature | 3; 256; 107; 24 |
| A beat, or a bundle, from before a move | none of 600. It takes a gateway that beats and reads nothing, so one schedule is written for both |

The queue has since lost its waiters, and seed 1 catches the mutant that replaced that one.

| Mutants on whole nodes | Caught by seed |
|---|---|
| A gateway honours no ticket; a bundler frees no room | 6; 5 |
| A box signs before it syncs; fetches nothing; keeps a changed vote in its sum | 2; 5; 3 |
| A gateway takes a change for its parent | **none of 45,** which is all that were tried |

## Edition 4

| On 85b605f7, from seed | Schedules | Failed | Owed ballots lost |
|---|--:|--:|--:|
| 43000001 | 100,000 | 6, where 3.0 had 7 | 0 |
| `--harsh` 44000001 | 100,000 | 29, where 3.0 had 64 | 1 |
| 50000001 | 15,000 | 2 | 0 |
| `--harsh` 51000001 | 15,000 | 6 | 0 |

None gave a wrong sum, a fork or an unwarned loss. Version 3.0's failed seeds were not kept, and would now play out otherwise, so we ran their whole ranges.

| Kind | Count | Such as | |
|---|--:|---|---|
| A replica falls silent or lags while a poll has about 3 s for its draw and key | 12 | 44000355 | [known](bugs/election-after-a-late-draw.md). In 44008735 it is a follower |
| A lagging leader takes the draw | 7 | 44006345 | all pass on later builds |
| A lying replica, beside another fault | 8 | 51001016 | more than is promised. In 44059491 it [keeps a restarted gateway from serving](bugs/liar-hides-the-time.md), and one voter is lost, with a warning |
| A replica is kept at the gate | 5 | 43084117 | by their messages, [known](bugs/gate-waits-for-a-failed-peer.md). Only that one was traced |
| A lone replica outlives everybody | 5 | 44000427 | [known](bugs/lone-replica-outlives-everybody.md) |
| Every gateway restarts, and an election interrupts the new runs' W | 3 | 43020536 | under a second past the checker's limit. The rules count served time, and the checker counts an election as a quorum |
| Gateways are up only while the ledger is out | 2 | 44047036 | the checker takes it that they could have cleared the poll. It is unchanged |
| A dead run's beat is logged late | 1 | 50007001 | [mended](bugs/late-seals-after-an-outage.md) |

**No schedule has a window of over 30 s, so none meets D.** With the windows changed to 90, 200, 600 and 3,600 s, 3 of 13,000 harsh ones failed after that mend, and no owed ballot was lost. One had a liar, and one missed its key. In the third a seal was 3.4 s overdue after a keys folder had hung; its cause was not found.

On whole nodes, 6 of seeds 1 to 250 named a sound gateway. In five, [all or most replicas fell silent](bugs/gateways-cut-and-silent-keepers.md), with their boxes inside them. The sixth was a brief cut of another gateway, which is in the same entry.
Seeds did not replay there, nor did seed 10 of version 3.0 on the same busy machine. Two runs made the same system calls until two goroutines swapped places, and we did not find why.

### The last sweeps

Two stand-ins had drifted from the product. The draw was a copy of the rule, and now feeds `drawing.Table` with parts that a cut loses: seed 42014980 catches the mutant in which only the leader proposes. A beat's answer was dropped after a second, and is now awaited for W.
With the new timings an idle seal at 80 ms took 60 ms, against a limit of 50. The old runs had passed by their phase: a beat in the last 20 ms before a close put off the next. The product's beat now waits for the close.

| From seed | Schedules | Failed | Owed ballots lost |
|---|--:|--:|--:|
| `--harsh` 71000001 | 20,000 | 0 | 0 |
| `--harsh` 72000001, with long windows by a patch | 13,000 | 1 | 0 |
| `--harsh --long-windows` 74000001 | 30,000 | 1 | 0 |
| 73000001 | 30,000 | 2 | 0 |
| `--harsh` 44000001 again, where 29 had failed | 100,000 | 24 | 7 |

None gave a wrong sum, a fork or an unwarned loss. Each was read in its trace.

| Kind | Count | Such as | |
|---|--:|---|---|
| A replica falls silent, lags or restarts, and a poll has 3 s or less from its draw to its close | 13 | 44000355, 44064208, 73028185 | [known](bugs/election-after-a-late-draw.md), and pinned |
| A replica lies while another has a fault | 8 | 44001725, 44064393, 74020524 | pinned. Bundles, shares or a gateway's start wait for seconds. Three lost five voters between them, when a further fault then lasted until the last moment. One named live members in a window of 8 s |
| A lone replica outlives everybody | 5 | 44014298 | [known](bugs/lone-replica-outlives-everybody.md) |
| A dead shard's ballots fill a gateway that has room for six | 1 | 44077101 | new, and pinned. They hold it for W, and the other shard then died too. Since mended: of several shards, none may hold as much as is free |
| Gateways are up only while the ledger is out | 1 | 44010075 | [the checker was wrong](checkers-allowances.md), as in 44047036 |

Seed 43020536 was the checker's too, but not for its election, as we had guessed. Its gateways all came back 0.9 s before the close, and the checker looked for their faults only from the close on.

Seven of 33,000 had failed between the two tables above. Their seeds were not kept, so they could not be traced, and the late seal among them has not come again.
