# Thousands of polls at one close go through a line

**The problem.** [`noon` completed 1,887 of its 3,000 polls](rush-and-noon.md), with tallies of over 70 s. A tenth of those polls, in `rush`, take under 2 s.
**It now passes on a quiet host. Its worst tally is 17.7 s, against a target of 10. It has not been seen to pass on a busy one.**

## What grew faster than the polls

A small load showed it: 375 polls of 6 of 10, with 5 to 50 ballots each, 250 operators, three replicas and four gateways, all on four cores with the lab.
Every total was committed at once, so the polls advanced together, and every step of each took seconds. Each delay after which somebody helps out then ran out.

| Calls at the replicas, for each poll | Needed | Before | After |
|---|--:|--:|--:|
| Totals offered | 2 | 6.9 | 3.1 |
| Shares | 6 | 10.1 | 8.0 |
| Results published | 1 | 9.6 | 1.9 |

Besides, an observer asked for each late poll every 2 s. And a replica's memory holds the summed slices of 650 polls, so with more it read and added up a poll's dealings at nearly every use.

## Each change

These are single runs on cores of a shared machine. Two builds that should not differ much, the third and fourth, differ by 2 s. So only the line's gain is clear of the noise.

| The small load | Tally, median; worst, s |
|---|--:|
| 45faed55 | 17.5; 18.4 |
| Only: an observer asks for at most 32 late polls in 2 s | 13.9; 15.1 |
| Only: boxes let 64 polls be between their total and their end | 5.9; 10.6 |
| Both | 7.4; 12.5 |
| and backups after the first wait longer for a swamped ledger. Results published fell from 1,020 to 728 | 6.2; 10.6 |

With 750 polls, 45faed55 took 33.2 and 35.6 s, and all changes but the erasures' took 14.4 and 23.3. With 2,000 of the toy profile, polls ended at 30 to 39 a second from first to last.
That run failed the checker, for polls that were requested faster than four cores make keys.

| `noon`, once each, on fresh machines of 32 cores | Steal, % | Complete | Lost | Tally, median; worst | To the first share, median |
|---|--:|--:|--:|--:|--:|
| The observer's bound, and a fixed line of 320 | **14.9** | **886** | 4, none owed | 88.5; 99.5 | 6.6 |
| and a line that adapts; no share prepared while the ledger is swamped; slices kept in a scratch file; a larger cache of proofs | 0.1 | 3,000 | 0 | 13.6; 22.5 | 1.37 |
| and polls' secrets erased after the rush | 0.6 | 3,000 | 0 | 11.0; 17.7 | 0.73 |

The four changes of the second row were not measured apart, and its host was far quieter. 45faed55 has had no quiet run, so how much of the pass is the host's doing is not known.
In the first run the machine was full long before the close, the lab sent a quarter of its ballots too late, and no poll ended in the last 20 s of the window.
The last run used 33 GB of disk at its peak, and its largest replica 2.0 GB of memory. That build passed `rush-4` once, with a worst tally of 11.2 s, and 29 ballots lost of which none was owed.

`rush` fits the line at once on 32 cores. These six runs alternated, with at most 0.1% steal, and all passed. The later build has other changes too.

| `rush` | 45faed55 | 5ae8d8d9 | Ratio of medians |
|---|--:|--:|--:|
| Tally, worst, s | 1.75, 1.67, 1.72 | 1.46, 1.60, 1.41 | 0.85 |
| Tally, median, s | 1.58, 1.38, 1.41 | 1.35, 1.47, 1.37 | 0.97 |
| CPU s a poll | 1.63, 1.30, 1.35 | 1.27, 1.31, 1.27 | 0.94 |
| Receipt, p99, s | 0.37, 0.34, 0.35 | 0.35, 0.34, 0.35 | 0.99 |

Only the worst tally's gain is beyond the noise. Erasures that are put off may fall after the lab has stopped counting CPU.

## Why the line is at the boxes

- **At the members,** it would break the promise to those that are live for 5 s, as [it did before](bugs/shares-put-off-without-an-overload.md).
- **At the replicas,** thousands of totals would wait in the memory that bundles need, and their boxes would offer them elsewhere.
- **At the boxes,** a waiting poll costs nothing, and the rules already spare members the time until the total. Boxes read one log, so they call the same polls.

A fixed number of places is wrong for somebody: 64 polls in each 0.9 s would slow a network whose keepers are 80 ms apart. So it begins at 16 for each processor, from 100 to 320, and follows how soon polls end. It has [fewer now](the-cost-of-a-close.md).

**Costs.** A member that is live only just after the seal may be gone by its poll's turn. In a rush a poll's secret stays up to 40 s longer, beside the epoch key that opens the same, or up to 10 s beyond that epoch.

## What stands between 17.7 s and 10

The close fills the machine: about 180 ms of a core for each poll. No part of the profile is large. It is HTTP/2, signatures, decoding and syncs, for some thirty messages a poll. Only fewer messages would halve it.

## Wrong guesses

- **That reading dealings again was most of it.** With 750 polls it was not among the large items of the profile.
- **That the steal was our own doing,** from the 35 GB that operators touch in the last minute. The next run touched as much, with none.
