# The final checks of version 3.1

All ran once, on 8f6264f1. They shared one machine of 32 cores, whose load was mostly 100 to 200. A model that wrote none of the product read each alarm.

**None found a wrong sum, a lost receipt, or a voter who was owed a receipt and lost with no warning.** Not all passed. Three small bugs are new, and open.

| Check | Played | Outcome |
|---|---|---|
| The record of requests | 7 of 14 mixes so far | one had no alarm, and `eras` stopped |
| The outside check, seed 4102 | 39 runs so far | 37 pass |
| The simulation | 200,000 schedules, not yet ended | 13 fail so far |
| Workloads | 21 | all pass |
| Upgrades from 2.1 and 3.0 | three kinds from each | all pass |
| The independent tests' scripts | 146 | 143 hold |
| Trials | not yet | |

## The record of requests

An independent rig plays each mix for five minutes on real processes, records what clients send and get back, and judges that against the promises. It is not in this repository.

| Mix | Alarm | Cause |
|---|---|---|
| `plain`, `apart` | P10: four lost ballots, in two polls | Known: the network's gateways were all dead at the close. Both results warn |
| `draw` | P10: 17 lost ballots, in a poll that then had too few | [Known](bugs/outage-that-outlasts-the-seal.md): three replicas of five were down, but for half a second, until its last moment at 5 s. Its seal is cut short |
| `apart`, `close` | P51: a sound gateway is named, in four polls | [New](bugs/faulty-gateway-has-a-sound-one-named.md), and its cause is inferred |
| `draw` | P69: two seals late, by 1.2 and 5.5 s | A gateway gave a voter up, and replicas restarted meanwhile. The promise allows a wait for such a voter, and the rig does not. We did not find who they were |
| `draw`, `closeapart` | P69: five seals late, by 0.4 to 1.7 s | [Not traced](bugs/seals-late-amid-replicas-faults.md) |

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
| `slow-open` | P17: a ballot sent 18 ms early was `NotCounted` | [Known](bugs/slow-ticket.md#still-there-in-version-31): its gateway was paused, and gave the ticket 0.4 s after the seal. The result warns |

## The simulation

| From seed | Schedules | Failed | Owed ballots lost |
|---|--:|--:|--:|
| 80000001 | 80,000 | 2 | 0 |

Each failure was played again, and read in its trace.

| Kind | Seeds | |
|---|---|---|
| A replica falls silent or lags, and a poll has under 3 s from its draw to its close | 81008907, 81034258, 82003185, 82005011 | [known](bugs/election-after-a-late-draw.md) |
| A replica lies while the leader lags | 81052124 | [known](simulation.md#the-last-sweeps). Three voters with tickets were lost, with 8 s to decrypt. The result warns |
| A lying gateway holds a seal | 80012933 | [known](bugs/what-liars-can-still-do.md) |
| A late seal, after faults of both a gateway and the ledger | 80002212, 81025870, 81032958, 81037370, 82015263 | [new](bugs/seals-late-amid-replicas-faults.md) |
| An election holds a request until under 2 s before its close, so it is rightly refused | 81034018, 82005730 | the schedule's own |

## The rest

**Workloads.** None lost an owed ballot: `anchors`, `backlog`, `combiners`, `deadlines-80`, `deadlines-200`, `disks`, `gateway-at-close`, `gateways-hung`, `kinds`, `mixed-4-of-5`, `mixed-5-of-7`, `power-cuts`, `quiet`, `replace`, `replica-at-close`, `small-crush`, `small-rush`, `smoke`, `split-at-close`, `storm` and `survey`. The large ones were not played on this build.

**Scripts.** Two show known issues: [a payment that is killed in its last instant](bugs/paid-twice-after-the-report.md), and [a death as a handover begins](bugs/death-in-a-handover.md). One could not run, and so shows nothing: it needs an added voter who is told `NotCounted`, and none was.
