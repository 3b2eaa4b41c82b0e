# The cost of a close

## The problem

With [work at the boxes](work-at-the-boxes.md), `rush` had a worst tally of 1.2 to 1.5 s, against a target of 0.9, and `noon` 12.7 s, against 5. A close took 81 to 105 ms of CPU a poll.

**The processors were busy, and the line was not the limit.** In `noon` 24 to 27 cores of 32 worked from the seal to the last result. With all of `rush` let in at once, five were idle too. So a tally is the polls times their CPU, over 27.

**The limit.** For 6 of 10 at Q = 2, a poll needs 6 answers, 18 checks (two boxes and the observer), as many hashes of 49 KB, and some 30 signatures. On the quiet machine, which has no AVX-512, that is 6 + 8 + 1 + 2 = 17 ms.
So `noon` could take 1.6 s, and `rush` 0.16 s and three entries' time. The target of 5 s allows 45 ms a poll.

## What a poll cost in messages

360 polls on 250 operators, with three replicas, on five cores. A patch counted calls, from a second before the close to the last result.

| For each poll | Needed | Before | After |
|---|--:|--:|--:|
| Shares sent | 6 | 7.7 | 6.2 to 6.4 |
| Writes in reply to one of those | 1 | 3 or more, by the code | 1, if it is taken in 0.4 s |
| Members woken for the total | 6 | 10 | as many as send shares |
| Calls that offer totals | few | 3.0 | 0.6 |
| Spares' questions | 0 | 2.2 | 0.03 to 0.1 |
| Probes | 0 | 2.3 | 2.0 |
| Stores at another box; commands | few | 1.5; 1.1 | 0.5 to 0.85; 0.5 to 0.8 |
| Results sent again, to a replica | 0 | 0.4 | 0.01 to 0.05 |

## Each change

Those five cores were shared, and one build took from 45 to 66 ms a poll. So only the counts are firm. Where a change was not run by itself, its gain is its part of a profile, and is marked *.

| Change | Its own gain |
|---|---|
| A share that comes at once and is soon taken gets one write in reply | None could be seen while a poll took over a second, since signs of progress took its place |
| A spare hears of a total only when it may be needed; and while polls wait, one command has a poll's shares and result | 73 to 58 ms. Commands fell from 1.1 to 0.65, and questions from 2.2 to 0.1 |
| The line has 4 places a processor, not 16, and shrinks when polls slow | From the total to the shares, 1.0 s to 0.33. Shares sent fell from 7.1 to 6.2 |
| Totals travel together | 3 calls to 0.6, and about 2 ms* |
| A check reads one slice from the scratch file, not all ten | 1.3 ms* to under 0.6, beyond 650 polls |
| A replica's heap has room for the box inside it | Collection in `noon`, 7.2 ms* to 5.2 |
| In a rush an operator probes once in 2 s; a box deletes nothing for up to 15 s | about 1 ms* each. The second is only moved |
| Stacks are grown once | 1.0 ms* to 0.7 at operators |

**Spares.** The replica that a member watches decides when to tell it. While 32 polls await their totals it tells only t members, and otherwise t + 2. It tells two more once some of a poll's shares are logged, and the rest once the poll is stuck, or after 2 s.
A spare still goes uncalled 3 s after the total, so promise 4 is as it was. Operators of 3.1 are told at once.

**The line.** With 320 polls inside, each took a second, so every delay of 250 to 400 ms ran out, for every poll. It now takes the first round's time as its measure. Taking the quickest poll's instead would hold a network whose members are at many distances to its first places.
Distant boxes begin with more places, or `rush-80` would need three rounds.

## On a quiet machine

32 AMD EPYC cores, with each build played by its own lab. The new one is 1dfb42d5, or just before it, and has that day's work on keys and ballots too. Every run passed: all polls completed, none waited for a threshold, and no owed voter was lost. Steal was at most 0.5%.

| `rush`, in turns | 3.1 | Now | Ratio of medians | Target |
|---|--:|--:|--:|--:|
| Worst tally, s | 1.49, 1.56, 1.65 | 1.30, 1.03, 0.95 | 0.66 | 0.5, **missed** |
| Median tally, s | 1.37, 1.48, 1.60 | 0.92, 0.69, 0.69 | 0.47 | |
| All nodes' CPU, s | 498, 406, 415 | 440, 348, 349 | 0.84 | 0.7, **missed** |
| Nodes' CPU for a close, ms | | 69, 55, 51 | | |
| Worst wait for a key, s | 9.2, 5.8, 5.9 | 7.4, 5.2, 5.5 | 0.94 | |
| Lost, none of them owed | 2, 2, 2 | 7, 2, 0 | | |

**These two ran only once, and not in turns with 3.1,** whose figures are from other days.

| | 3.1 | Now: median; worst tally, s | Target | Nodes' CPU: in all, s; a close, ms | Warned | Lost |
|---|--:|--:|--:|--:|--:|--:|
| `noon` | 15.4 to 24.9 | 4.2; 7.8 | 5, **missed** | 2,528; 58 | 542 | 1 |
| `federation-tenth`, whose leader dies | 12.6 | 3.4; 5.9 | 6.3, met | 2,473; 70 | 418 | 6 |

A replica kept 186 KB a poll in the second. Two earlier builds, under `perf`, closed a shortened `noon` in 9.9 and 12.5 s. The later of them had the more changes, but on its host the same proofs took a quarter longer. So one run says little.

### Where the time goes

| s, median and worst | To the seal | Total | First share | Threshold | Result | Checked | Limit, in all |
|---|--:|--:|--:|--:|--:|--:|--:|
| `rush`, the last run | 0; 0.2 | 0.23; 0.7 | 0.23; 0.6 | 0; 0.2 | 0; 0.2 | 0.04; 0.1 | about 0.25 |
| `noon` | 0; 0.2 | 3.6; 7.2 | 0.32; 0.8 | 0; 0.9 | 0; 0.3 | 0.11; 0.4 | 1.6 |

The wait for the total is the line, which moves as fast as processors end polls. In profiles of `rush` they were idle for its first 0.1 s, and its last polls had lost a combiner or three members, which cost up to 0.2 s more.

**What stands in the way** is a flat 50 to 60 ms a poll at the nodes, three times the limit, and a fifth of the cores idle between wakings. This is the profile of one `rush`, in which the lab took 12 ms more.

| ms a poll | In all | Proofs | HTTP/2, TLS and sockets | Watches | Disks | Scheduling and collection | Applying |
|---|--:|--:|--:|--:|--:|--:|--:|
| Replicas, with their boxes | 37 | 5 | about 11 | 2.6 | 3 | 3.6 | 1.7 |
| Operators | 28 | 8 | about 4 | 3.6 | 4.8, since cut | 4.3 | |

## What 20,000 polls showed

These came from the profiles of two runs of `federation` that failed, and were not measured by themselves.

| When the ledger was slow | Now |
|---|---|
| After a second every total went to every replica, and each logged it | It goes to the leader of the moment. Others are asked one at a time, 4 s apart, or at once if the leader fails it or logs later ones |
| Carriers said that they were stuck, so members uploaded to Q replicas, which could only ask the same boxes | A piece at n − Q + 1 stuck boxes stays there for 20 s. So many faulty boxes leave no quorum anyway |
| A share was taken, its news came late, and the member uploaded it again | It waits six times as long if the ledger is swamped, and uploads to no replica that cannot answer in a rush |
| 10 s before their deadline, all waiting polls were let in together | They keep their order while the line ends polls |
| Half way through the window, every member of every waiting poll fetched it, with its proof | An operator fetches one in 4 s, and [more while it finds totals](outside-check-13.md#mended). This one showed on one core |

## When processors fall short

400 polls closed with 20 s to decrypt, and all 257 nodes were moved to one core just before. Version 3.1 completed 46, and this build 66, and then 83 with the last change above. They ended in order, at about four a second.
That is not the full rate, which would be twelve or more. But that core was shared, and the idle network alone takes about half of one. A fourth run, beside CI, completed 20.

`TestBugPollsSealedTogether…` stays open, and no seat could pass it: its 300 polls have one number and its seats one seed, so they all act alike. `TestBugAPollsTurnComes…` stays open too, and now bites at fewer polls, since the line has fewer places.

With boxes apart at 3 of 4, on three crowded cores, they checked 31% more shares than were needed, where it was 38%. That comparison with 3.1 was spoiled: neither build could open all its polls.

## Syncs in a row

With every sync delayed by 100 ms, [as before](replicas-in-edition-5.md#syncs-in-a-row), the median tally of seven polls took 2.48 s in 3.1, and now takes 1.77 s: about 17 syncs, from 20.
A member now syncs its two files side by side. It does so only outside a rush, where that took 4 ms a poll in place of 2.

## The 542 warnings of `noon`

They are right by promise P22. `noon` kills a gateway 5 s before the close, and exactly 542 of its polls have a voter number that is never used. The ledger cannot tell that voter from one who reached only the dead gateway.

## Not built

| | Why |
|---|---|
| The carrier calls t members down standing streams, and shares come back up them | By the profile about 8 ms more, for a second path with its own limits and failover |
| One sync for an answer: the epoch key hands the poll over to its own file beforehand | About 3 ms, which would only move, and a damaged file would then cost the seat |
| Members hear of the end after the rush | 2 to 4 ms, which would only move |
| An operator collects its garbage once a share is prepared | Tried. Page faults did not fall clearly |
| Replicas leave authors' signatures to the boxes | 1.3 ms, and Q boxes could then forge a member's share |
