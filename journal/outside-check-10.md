# The tenth outside check: version 3.1

The whole script ran with seed 4101 and an upgrade, on 32 cores that had a load of up to 326. It played 52 runs, 1,498 polls, 70,939 ballots and 300 faults, and caught all 124 planted lies.
**45 runs passed. No result was wrong, and no receipt was lost.** Later runs were on 3a67dab8 and nine shared cores, unless they say otherwise.

| Run | Violations | Cause | Played again |
|---|---|---|---|
| `handovers` | P47 | [A bug in `genesis fetch`](bugs/fetch-that-added-no-era.md), mended | none in two runs |
| `gateway` | P10: eight ballots | [A paused gateway's tickets came after the seal](bugs/slow-ticket.md#still-there-in-version-31). It had been listed as gone, and is a known issue again | an exact test |
| `short-3` | P34 | [Known](bugs/restart-while-another-is-down.md), as in earlier checks | no |
| `club` | P59 | The checker took a callback's new `shut_out` for a leak. [It now checks that](changed-tests.md#the-outside-check-and-the-trials-on-version-31) | the same history has no P59 |
| `club`, `retention`, `handovers-apart`, `handovers` | P54: pauses of 2.9 to 6.0 s | Slow restarts | the first three pass; for `handovers` see below |
| `handovers`, `handovers-apart` | P4, P10, P17: twelve ballots | [Known](bugs/slow-restart-loses-voters.md). Replicas took up to 3.4 s to read their folders, at a close with 10 s to decrypt. Both results warn | as above |
| `misuse` | P4: a seal 4.8 s after its close | An election took 2.5 s, amid slow syncs. We infer that a run of the liar's then had to lapse | passes |

Last, on b4391c4a, with a load of about 40, ten runs passed with the same seed: `handovers`, `crash`, `liar`, `gateway-mix`, `all-gateways`, `proxies`, `calm`, `gateway`, `gateway-cut` and `gateway-term`.

## Is a handover slower than in 3.0?

`handovers` was played alternately, each version by its own harness, on three shared cores. 3.1 was 440ad615 with the mend of `genesis fetch`.

| Version | The machine's load | Mean pause | Violations |
|---|---|---|---|
| 3.1 | 92 to 102 | 2.4 s | a pause of 5.7 s, which lost 47 ballots |
| 3.0 | 102 to 97 | 1.6 s | none |
| 3.1 | 97 to 127 | 2.0 s | a pause of 3.2 s |
| 3.0 | 127 to 178 | 1.9 s | a pause of 4.1 s |

Each of the three came with a replica's kill and an overload of the cores. So both versions miss the limit in a crowd. Two pairs cannot rule out that 3.1 is somewhat slower.
In the longest, one replica took 2.8 s to read its folder, and the killed one 3.4 s to learn of the era, which we did not trace. With a load of about 40, the five pauses of `handovers-apart` had a mean of 0.9 s.

## The trials and workloads

| What | Outcome |
|---|---|
| `threshold` and `upgrade` in both profiles, the siege's ten raids, and the runbook at full pace | pass |
| `dishonest-replica` | One act could not be staged, since gateways now pass by a leader that lies. It passes with [a longer wait](changed-tests.md#the-outside-check-and-the-trials-on-version-31), in three runs of three. Every other act passed |
| The siege's polls | **Lost 10 owed ballots** with three other networks on its cores, while the lab itself was up to 14 s late. With the cores nearly to itself it passed: none lost, and a p99 of 0.49 s against 0.27 s |
| `anchors`, `disks`, `gateway-at-close`, `gateways-hung`, `kinds`, `mixed-4-of-5`, `power-cuts`, `replace`, `replica-at-close`, `small-crush`, `small-rush`, `split-at-close`, `storm` | pass |
| `backlog` | **Lost 736 owed ballots** beside that siege, and passed without it |
| `deadlines-200` | Failed beside that siege, and then by 0.05 s with a load of over 100. It passed with less load, as did 3.0 beside it |

It was a mistake to run anything beside the siege. A second `handovers-apart` failed there too (P4, P5, P7 and P54), six of its eight violations in an overload of 13 s.
