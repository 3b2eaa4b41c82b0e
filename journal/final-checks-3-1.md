# The final checks of version 3.1

All ran once, on 8f6264f1, and three [again on 452cef02](#after-the-last-fixes). They shared one machine of 32 cores, whose load was mostly 100 to 200, and reached 338. A model that wrote none of the product read each alarm.

**None found a wrong sum or a lost receipt, but not all passed. [Three changes of vote were lost with no warning](bugs/late-commands-lost-unwarned.md),** most likely to the crowded machine. Three small bugs are new, and open.

| Check | Played | Outcome |
|---|---|---|
| The record of requests | 14 mixes. Without `eras`: 1,684 polls, 70,548 ballots, 1,743 faults | three had no alarm, ten had some, and `eras` stopped. All 1,402 results were right |
| The outside check, seed 4102 | 52 runs: 1,503 polls, 71,838 ballots, 305 faults | 49 pass. All 124 planted lies were caught |
| The simulation | 200,000 schedules | 19 fail |
| Workloads | 27 | 23 pass, and the other four when repeated with less load |
| Upgrades from 2.1 and 3.0 | three kinds from each | all pass |
| The independent tests' scripts | 146 | 143 hold |
| Trials | all of `make test-trials` | pass |

## The record of requests

An independent rig plays each mix for five minutes on real processes, records what clients send and get back, and judges that against the promises. It is not in this repository.

| Mix | Alarm | Cause |
|---|---|---|
| `unmasked` | P17, P22: **three changes lost, with no warning** | [Not settled](bugs/late-commands-lost-unwarned.md) |
| `plain`, `apart`, `sites`, `upgrade` | P10: 107 alarms of lost ballots | Known: the network's gateways were all out at the close. The results warn |
| `draw` | P10: 17 lost ballots, in a poll that then had too few | [Known](bugs/outage-that-outlasts-the-seal.md): three replicas of five were down, but for under a second, until its last moment at 5 s. Its seal is cut short |
| `unmasked` | P34: the ledger stopped twice | [Known](bugs/restart-while-another-is-down.md) |
| `rot` | P4, P44: four polls had not ended, and their members kept keys | The rig had taken the keys of too many members, and the deadlines were still to come. It did not wait to see those polls fail |
| `rot` | P20: a change sent 17 ms after the close was counted | The rig's, we infer. The change began 0.24 s before the close, so its notice was due in time. The rig goes by a notice only if it saw a ticket |
| `unmasked`, `rot` | P147: four results and a key took over 6 s | Most likely the crowded machine: its disk stalled in each, while replicas had faults. All came |
| `apart`, `close` | P51: a sound gateway is named, in four polls | [New](bugs/faulty-gateway-has-a-sound-one-named.md), and its cause is inferred |
| `unmasked`, `unmaskedapart`, `rot` | P51: the same, in eleven polls | **Not traced.** Each followed faults of replicas. A gateway that fails to look a poll up is named by design, and the record does not show look-ups |
| `draw` | P69: two seals late, by 1.2 and 5.5 s | A gateway gave a voter up, and replicas restarted meanwhile. The promise allows a wait for such a voter, and the rig does not. We did not find who they were |
| `draw`, `closeapart`, `unmasked`, `unmaskedapart`, `rot` | P69: 27 seals late, by 0.1 to 3.3 s | [**Not traced**](bugs/seals-late-amid-replicas-faults.md) |

`standard`, `unmaskederas`, with eight handovers, and `calm` had none.

### `eras`

**The ledger closed for good after 3.5 minutes, by the rig's mistake.** It wiped two replicas of five 0.4 s into the seventh handover's era, while the newcomer [still counted as blank](handover.md). It marks a newcomer as such only when `handover submit` returns.
Three empty disks of five are more than the promises allow, and the replicas asked for a reset. The rig then spent 20 minutes on its own waits. The runbook did not say that a newcomer draws on that allowance, and now does.

The rig's checker crashed on that record. A copy that passes over polls with no list of rows found all 43 results right. **The receipts of the 28 polls that were still open were not checked.** Its other alarms:

- Two voters were lost while one gateway was dropped and the other unplugged. Both seals warn.
- A sound gateway was named in two polls, each of which had a handover of over 8 s in its last minute. Not traced.
- The rest fit the closed ledger and the missing rows, and were not read one by one: P5, P11, P23, P35, P44, P54 and P138.

## The outside check

| Run | Violation | Cause |
|---|---|---|
| `changes` | P17: a ballot with no ticket, sent 1.9 s early, was `TooLate` | The crowded machine. The harness, which is also the voter, stood still for 2.0 s from just before it was sent. The result warns |
| `short-3` | P34, and six of P5: the ledger stood still for 25 s, and failures were seen late | [Known](bugs/restart-while-another-is-down.md): a replica restarted while another was down |
| `slow-open` | P17: a ballot sent 18 ms early was `NotCounted` | [Known](bugs/slow-ticket.md#still-there-in-version-31): its gateway was paused, and gave the ticket 0.4 s after the seal. The result warns |

## The simulation

| From seed | Schedules | Failed | Owed ballots lost |
|---|--:|--:|--:|
| 80000001 | 80,000 | 2 | 0 |
| `--harsh` 81000001 | 80,000 | 10 | 3 |
| `--harsh --long-windows` 82000001 | 40,000 | 7 | 0 |

Each failure was played again, and read in its trace.

| Kind | Seeds | |
|---|---|---|
| A replica falls silent or lags, and a poll has 3 s or less from its draw to its close | 81008907, 81034258, 81067634, 81075678, 82003185, 82005011, 82019494 | [known](bugs/election-after-a-late-draw.md) |
| A replica lies while the leader lags | 81052124 | [known](simulation.md#the-last-sweeps). Three voters with tickets were lost, with 8 s to decrypt. The result warns |
| A lone replica outlives everybody | 81061992 | [known](bugs/lone-replica-outlives-everybody.md) |
| A lying gateway holds a seal | 80012933 | [known](bugs/what-liars-can-still-do.md) |
| A late seal, after faults of both a gateway and the ledger | 80002212, 81025870, 81032958, 81037370, 82015263, 82018495, 82025632 | [new](bugs/seals-late-amid-replicas-faults.md) |
| An election holds a request until under 2 s before its close, so it is rightly refused | 81034018, 82005730 | the schedule's own |

## Workloads

These passed: `anchors`, `backlog`, `combiners`, `deadlines-80`, `deadlines-200`, `disks`, `gateway-at-close`, `gateways-hung`, `kinds`, `mixed-4-of-5`, `mixed-5-of-7`, `power-cuts`, `quiet`, `replace`, `replica-at-close`, `rush-follower`, `small-crush`, `small-rush`, `smoke`, `split-at-close`, `storm`, `survey` and `whale`.

Four failed. They ran three at a time on twelve cores, beside CI. Every poll completed, and each that lost an owed ballot warns.

| | The lab's worst lag, s | Owed ballots lost | Of those, left the lab too late | Had a ticket |
|---|--:|--:|--:|--:|
| `gateway-dies` | 37 | 6,154 | 5,856 | 236 |
| `line` | 17 | 392 | 389 | 0 |
| `trickle` | 8 | 13 | 9 | 3 |
| `elections`, which failed only for that lag | 78 | 0 | 0 | 0 |

In `trickle` a gateway gave up each of the three with tickets, which fits voters who stood still in the lab. One of those gateways then said `TooLate` to a voter who had its ticket, though others said `NotCounted`. **That was not traced, nor were the 236.**

Each was then repeated once, alone on eight or twelve cores. All four passed, and lost no owed ballot.

[The overloads](what-the-fixes-cost.md#the-final-build) were played on another machine, where four runs of 20 failed.

## The scripts

Two show known issues: [a payment that is killed in its last instant](bugs/paid-twice-after-the-report.md), and [a death as a handover begins](bugs/death-in-a-handover.md). One could not run, and so shows nothing: it needs an added voter who is told `NotCounted`, and none was.

## After the last fixes

These ran on 452cef02. After it came a longer message, [a fix for thin links](bugs/quick-store-overrated-a-thin-link.md), and one line moved into a method.
The outside check, the 200,000 schedules, the workloads and the trials were **not repeated**.

| Check | Outcome |
|---|---|
| Upgrades from 2.1 and 3.0, with and without faults | pass |
| The scripts | 144 of 146 hold, two of them once they were given the right path to the old releases. A death in a handover shows, and the same one as before could not run. The payment's last instant did not show, and is still open |
| A record of requests, by a new rig: six mixes, 436 polls, 7,535 ballots, 376 faults | All 359 results were right, and no receipt was lost |

| The record's alarms | |
|---|---|
| P38: a replica exited with 1 when it was told to stop | The rig had just damaged its database, which it was giving up. Its next start began an empty one |
| P19, ten times: the rerun of an overtaken change was refused | Open, with no test. The voter is told |
| P17, nine times: a command sent nothing until the last second | The six that were read began under 0.2 s before the close |
| P10: a voter was lost with no gateway at the close. P34, twice: a restart while another replica was down | Known |
| P34: no reads for 5 s while every replica was slow. P51: a sound gateway was named | Not traced |
