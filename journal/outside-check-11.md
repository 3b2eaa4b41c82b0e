# The eleventh outside check: version 4

It was made by somebody who wrote none of version 4, with a load and a checker that share no logic with the lab's or `blackbox`'s.
**No tally was wrong, and nothing that was confirmed was lost.** No log forked, no fee moved twice, and no read was stale. One miss is new: [a dead gateway can keep the ledger closed for a minute](bugs/dead-gateway-keeps-the-ledger-closed.md).

Every run had four cores, which it shared with other runs, on a machine whose load was 40 to 250. So these runs say little about time. No checker gained an allowance.

## What is promised, and whether it is weaker

The brief promises one final state, the exact sum of the acknowledged ballots, secrecy below the threshold, completion or a timely failure, and one payment or refund. It names three failures at scale.
[The promises](../docs/promises.md) add receipts, warnings, kept ballots, upgrades and resets. [The list](../docs/promise-list.md) has them all, as P1 to P63. None of its entries has changed since 3.1.

| Since 3.1 | |
|---|---|
| Stronger | A voter who began W before the close is counted, or the result warns. It also warns of a busy gateway, and of a ticket's holder who left early. `found alone` needs more signers, and more weights need consent |
| Weaker, and said so | A result may warn with no fault, after an `OverWeight`. The lab also accepts a sleeping tab or a slow opening as its reason |
| Weaker, and not said | After a total outage the replicas wait for a silent gateway. The promises' "quorum" knew nothing of that. It is now a known miss |
| The same, but no longer called bugs | Several known issues became limits in SECURITY.md or docs/limits.md: censored heartbeats, operators left out of a registry, a member added under another name, an address that changes hands, and an outage that outlasts the seal |

## The recorded runs

Voters use the Go client and `vote`. They change their votes, race revocations and send twice. Closes move, and money is paid meanwhile. Each run ends by killing every replica, wiping as many disks as the promises allow, and reading and auditing again.
In an upgrade, 3.1 founds the network, its nodes are restarted on version 4 one at a time amid the other faults, and about half of the commands stay on 3.1. A total outage takes all, one or none of the gateways too, and may leave empty or old disks.

Runs are at the `toy` profile and 3 of 4, unless they say otherwise. The first seven are of b6f0a112, the next three of 1fb6a762, and the last two of 3d39f0d0.

| Run | Polls | Ballots | Faults | Alarms |
|---|--:|--:|--:|---|
| Replicas' and gateways' faults | 32 | 559 | 27 | One handover failed, since the harness ran `join` once too often |
| The same, with 2 handovers | 37 | 834 | 35 | A replica died as a handover began. The ledger stopped for 4.2 s, and two results named a sound gateway. Both are known |
| An upgrade | 34 | 651 | 79 | Four seals were up to 0.5 s late, as a replica was wiped just after an outage. Starvation may explain that, and it was not traced |
| Total outages | 60 | 1,060 | 51 | One voter was lost, and not owed, with no gateway until 1.1 s before the close |
| A dead gateway, an outage and an empty disk; default windows | 13 | 187 | 7 | **Closed for 63.7 s** |
| The same, with short windows too | 9 | 138 | 7 | **Closed for 63.6 s. Two polls failed, and 19 owed ballots were lost** |
| An upgrade, at 3 of 5 with boxes apart, and outages | 34 | 645 | 172 | Three stops of the known kind: a restart while another is down |
| 3 handovers, with outages | 73 | 1,677 | 147 | An outage lasted from a close to its last moment, and lost one voter |
| An upgrade of the replicas first, against the runbook, with 2 handovers and outages | 24 | 645 | 73 | **Closed for 137 s**, for gateways of 3.1. Seven polls failed, with 40 voters lost. See below |
| An upgrade with 3 handovers and outages; `standard`, and default settings | 22 | 422 | 136 | A replica that got SIGTERM within milliseconds of its start died of it, and did not exit with 0 |
| An upgrade with 2 handovers and outages | 43 | 850 | 126 | Eight voters were lost, and not owed, with no gateway at the close |
| 2 handovers, with outages | 44 | 1,167 | 72 | An outage lasted from a close to its last moment, and lost six voters |

The plan with the dead gateway was also played on 3.1, with 31 polls. It lost no owed ballot, and failed no poll for the outage. Two of its results named a sound gateway.

In the run that was closed for 137 s, the checker also reported a wrong tally and lost receipts in one poll. The harness's own reading of that poll's rows had ended as `Unavailable` in the outage, and the checker took that for no rows.
Its two later readings had all eight. With that one line left out of the record, those alarms went, and no other. An `audit` in the same outage outran its timeout, which is known.

Most results warned though they lost nobody: 226 of the first ten runs' 338 polls. Some gateway is nearly always under a fault in these runs.

The checker caught all 14 planted lies, in each of three records.

## `blackbox`

| Run, on 1fb6a762 | Seed | |
|---|--:|---|
| `calm`, `gateway-term`, `rollback-3` | 7301 | pass |
| `calm`, `all-gateways` | 7302 | pass |
| `outages` | 7302 | **Fails.** A poll with 10 s to decrypt failed as `LedgerUnavailable`. The replicas took 3 s to restart, of which one spent 1.6 s reading its folder. That is [known](bugs/slow-restart-loses-voters.md), and the host was overloaded throughout |
| `handovers` | 7302 | **Fails.** Pauses of 3.0 s and 5.6 s, and 11 voters with tickets lost in a poll with 16 s to decrypt, as a lost keeper was barred. The host was overloaded throughout. The loss was not traced |
| `handovers` again, beside the same on 3.1, to tell load from a regression | 7302 | **Both fail**, by one pause each: 2.78 s, and 2.94 s on 3.1. Their five pauses came to 10.1 s and 10.0 s. Neither lost an owed voter |

Its checker caught all 126 planted lies, both times.

## The simulation

| From seed | Schedules | Failed | Owed ballots lost |
|---|--:|--:|--:|
| 730000001 | 2,500 | 0 | 0 |
| `--harsh` 731000001 and 733000001 | 7,000 | 2 | 0 |
| `--long-windows` 732000001 | 1,000 | 0 | 0 |
| `--harsh --long-windows` 734000001 | 3,000 | 0 | 0 |
| `--harsh` 735000001, on 3d39f0d0 | 2,000 | 0 | 0 |

Both fail in just the same way on 3.1. In 731000774 a lying gateway holds a seal. In 733000088 a failure is seen 0.2 s late, beside a liar and a gateway that is cut off.

## The lab

`small-opening` [still loses voters](bugs/opening-rush-left-no-warning.md#still-open): 69, of whom one was owed a receipt. The nine results that lost one all warned, and no other did.

## Not checked

Secrecy (P3), the brief's three failures at scale (P12 to P14), liars on real processes, floods, damaged disks, clocks, the console, mail, sign-in, the pages, and edition 5. Of `blackbox`'s runs, all but those six. The simulation on whole nodes.
