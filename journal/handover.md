# Replacing a keeper

**The problem.** A network's keepers were fixed by its genesis. One who retired, or lost their keys, could only be barred, and each bar used up one of the n − Q that may be down. So no network could outlive its founders.
[Eras](eras.md) gave the format. This is how keepers get from one to the next. [docs/handover.md](../docs/handover.md) describes the result.

## What the first design got wrong

It was attacked before it was built. These are reasoned, but for the search.

| It said | But | So |
|---|---|---|
| leavers erase their keys within seconds | a whole ballot is only on a majority, so replacing keepers in turn loses ballots. At the target one box of seven holds 8.7 TB, which is 19 hours at a gigabit | a charter waits until those who stay are level, and drops at most n − Q seats |
| boxes' signatures outlast their era | at 3 of 4, one retired key and one liar could vouch for a false sum | only the present era's count |
| a total names its era | members would refuse the same sum when it is signed again | its digest covers no era |
| growing is a short outage | from 3 of 4 to 5 of 7, nothing is cosigned until a newcomer has copied the ledger | go through 4 of 5; the commands warn |
| the rules wait for the last draw | anybody could keep one poll awaiting its draw | replicas hold requests back meanwhile |

A search of every order of signing, for six changes of roster with the most liars that both bear, found no fork. All six fork if replicas sign past the charter's leaf, or switch without its record.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Who gathers `Ready`? | the command, which keeps no state and can be repeated | the replicas: a newcomer is no peer yet, and each would have to store a signed charter that could fire at any later time |
| A second ceremony? | the founding's, on a plan that is named by the draft charter's hash | code of its own |
| The next beacon's share | a file for each plan; a replica uses the one that its era names | renaming one over `beacon.key`, which would have to be atomic with the record and the floor |
| A lone replica had no snapshot to give | it makes them like any other, which deleted two special cases | one on request, with a third |
| Which ballots does a newcomer keep? | all that are still kept, so a majority stays one however the roster grows | only its forerunner's, which does nothing for a seat that is added |
| Can a roster shrink? | no | those who stay would have to index and fetch ballots that they have dropped. It is not built |
| Is a newcomer's disk blank? | yes, unless newcomers are a majority, as from one keeper to four. No gate opens on that many blank disks | stamping every newcomer, which would have it count before it holds anything |

A replica that has applied the charter takes its entry for its floor. The record does not name that entry, so one that learns of the era from a peer keeps its own. Its floor's head is still the charter's, so it serves no log that lacks that.

## The pause

The longest wait of a voter when one of four retires, on simulated time with 80 ms round trips:

| | Seconds |
|---|--:|
| first build | 3.7 |
| with connections closed at once when an era ends | 2.1 |

The guess had been that the gate and the election would be most of it. They take 0.7 s. Most was Go's HTTP/2 server, which waits a second after its GOAWAY: once at the replicas that stay, and then again at the newcomer.

## What failed

- Requests were held back only by those who stay. Gateways took them to the leaver, and a stream of 25 a second put the charter off until it ended. The leavers are now given the charter too.
- Bundles that were under way, and late copies of the charter, follow it in the log. They were reported as commands that no honest replica sends, which raises an alert. For five seconds after a charter or a start, they are now refused in silence. Checking them in the era before failed, since the state no longer has a leaver's boxes.

## The files that it keeps, and the simulated pause of each kind

| File | Has | Until |
|---|---|---|
| `handover-PLAN.key`, `.dealt` | the ceremony's secret | its last round |
| `beacon-PLAN.key` | the share of the next era's beacon. A replica uses whichever share its era names | `handover finish` after the handover that follows |
| `handover.json` | the charter that the keeper has joined | the next ceremony |

A ceremony that is given up leaves its files, which sign for nothing.

| Handover | Seconds |
|---|--:|
| one of four retires; the same with two shards apart | 2.0 to 2.1; 2.4 |
| one of four is lost, or is stolen and barred | 1.7 to 2.1 |
| from one keeper to four, to five, to seven | 1.8 to 2.7 |
| one or two of seven retire | 1.7 to 2.0 |
