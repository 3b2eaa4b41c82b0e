# What a replica pays for

After [the boxes came](the-two-designs.md), replicas took 13 of `trickle`'s 20 ms a ballot, and six of their duties passed over every open poll.
**The passes are gone. The rest had no one cause, and each change inside the replica gained little.**

## The roofline

At 3 of 4, a ballot needs three checks of its proof and signatures, and three hashings and appends of 34 KB: about 1.5 ms.
A round of the log is 24 messages between replicas, 8 to the log's followers, 12 syncs, and 4 signatures that 12 parties check.
Going from 22.5 to 10.6 rounds a second saved a tenth of the replicas' 1.5 cores. So a round cost about 12 ms there, as much as eight ballots.

In a profile at 120 ballots a second, proofs were 7% of the replicas' time, and the rest of the boxes' work 27%. Applying was 6%, cosigning with its floor 4%, and both syncs of the log 4%.
Most of the rest was HTTP/2, system calls and the scheduler, with 2,500 switches a second in each process. So the number of messages decides.
The largest gain was therefore the gateways': they now store five times a second, all at once, which took 80 bundles a second to 22.

## What was changed

| | Before | Now |
|---|---|---|
| Processors | one, or all for 5 s after any wait of 25 ms. Under real traffic it was always all | four times as many when they are full, and half as many after 0.3 s of calm |
| Writes | each HTTP/2 frame was a system call | all that one turn of the scheduler writes goes in one |
| Rounds | each replica's beats took one. A command and its tick often took two | beats and steady bundles share one, five times a second. A run of commands takes one for each tick |
| Wakings | a dozen tickers, each with its own phase | one phase for the process |

Each was taken out of 5df50040 by itself, and run alternately with the whole, three times, on eight cores of its own. The load was `trickle` cut to 20 polls, 6,829 ballots and 32 s, with no faults.
The four ran at once. **The host withheld much of the CPU, and unevenly, so only the two runs in bold compare well.** Cells are CPU-seconds: all replicas; all gateways.

| Steal, % | Without: 34 | 27 | **24** | With: 22 | **23** | 1 | Gain |
|---|--:|--:|--:|--:|--:|--:|--:|
| Processors | 62.0; 30.8 | 48.7; 26.9 | **47.9; 26.2** | 42.2; 22.9 | **42.7; 23.4** | 34.2; 18.6 | 11%; 11% |
| Writes | 58.5; 28.6 | 45.2; 24.8 | **44.4; 24.1** | 42.5; 22.7 | **43.0; 23.4** | 34.2; 18.5 | 3%; 3% |
| Rounds | 58.5; 27.3 | 46.1; 24.5 | **45.2; 23.9** | 41.9; 22.6 | **42.9; 23.3** | 34.5; 18.6 | 5%; 3% |
| Wakings | 57.2; 27.7 | 45.3; 24.3 | **44.8; 23.7** | 43.2; 23.0 | **42.9; 23.7** | 35.0; 18.5 | 4%; 0% |

Only the first is clearly beyond the noise. All passed the checker, though at 34% a tenth of the ballots got no receipt. On the quiet host a ballot cost all nodes 9.2 to 9.4 ms, against a target of 9 for the whole `trickle`, which has three times the keys for each ballot.

`rush` followed on 32 cores, with a close at 36 s, half of its ballots and no faults:

| | Without all four | With |
|---|--:|--:|
| Steal, % | 28, 12, 0.3 | 2.7, 6.0, 0 |
| CPU for a poll, s | 1.79, 1.21, 0.97 | 1.02, 1.07, 0.92 |
| Worst tally, s | 15.1, 3.21, 1.85 | 1.92, 2.81, 1.42 |

The first run failed the checker: a gateway awaited one voter until the seal's last moment. The cause was not found.

## Open polls

The hub now lists the *busy* polls: those with no key yet, or within a minute of their close. Duties look only at those, and one pass in 30 s moves the horizon.
A heap by closing time would spare that pass, and needs removals for every cancellation and moved close. A new watch finds its polls by an index.

With 20,000 polls open, three replicas used 0.059 to 0.065 of a core each, over a minute. An eighth of that is the sweep of caches, which their budgets bound. Gateways and operators were not running.
Of 3,000 polls with one close, all were sealed within 0.4 and 0.9 s, in two runs. Totals, shares and results then took 24 and 27 s, with the replicas and all callers on four cores, and no pass over the polls took over 1%.
The boxes took about as much as the ledger there, in looking for ballots that the test never stores.

```shell
HEAVY=1 go test ./internal/node/ledger -v -run 'TwentyThousand|ThreeThousand'
```

What remains: a request passes over the open polls if the network has a capacity, and so does the end of an outage. Draws take one processor, at about 75 a second.

## Overload

Package `load` has the one measure, lag, and the one signal, *swamped*. Bundles and totals used to wait at the door, where members' calls take two turns in three, and boxes shared the operators' rate.
Now they pass it, within a ration. That was reasoned, and not measured by itself.

Half of `rush-4`, on three cores, then completed all 149 polls, and lost 21 owed ballots in two large polls. Before the close, the log kept 9 rounds a second, and one bundle in 200 was refused.
During the seal's wait, stores were about a tenth of the replicas' work. Most of the rest was the shares and watches of polls that were already sealed.

## Not done, and wrong guesses

- **One processor seemed to save 39%.** The host had become faster between the runs: the same proofs cost 72 ms a second in one and 112 in the other. Against those it saved 6%.
- **Two builds side by side on four full cores showed nothing.** The one that started first cost up to 4% more, which is as much as most changes gain.
- **One sync for a commit.** The second is under 2% of a replica. It is what shows a database that has lost its last writes, so it stays.
- **Raw frames between replicas.** Their streams' own goroutines are about 5% of a replica, and the kernel's part would remain.
- **Gathering for 100 ms** halved the rounds, and cost receipts 25 ms. With stores sent together, 50 ms from the first bundle gives fewer still.
- **Stamping every command only with its tick** put the simulated seal at 51 ms, against a limit of 50. A command now keeps the stamp of its arrival.
- **Joining a bundle's retry to its first try.** Retries go to another replica, and none was seen under overload.
- **Deleting the jam and the probes.** They decide who is blamed for an overload, which is a promise.
