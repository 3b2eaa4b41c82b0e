# A restart while half of the replicas are open

## The problem

At 3 of 4, the default, [the ledger stopped](bugs/restart-while-another-is-down.md) if one replica restarted while another was down.
[The gate](recovery-gate.md) wanted every answer, or a marker, and two open replicas of four commit nothing.

## Options

| | Before | First design: do without n − Q answers | Kept: half are open, behind fences |
|---|--:|--:|--:|
| May restart together at 3 of 4, with one down | 0 | all | **1** |
| at 5 of 7, with one down | 2 | all | 2 |
| at 5 of 7, with two down | 1 | 2 | 1 |
| Forks in 50 runs, if two of four lose keys and data and the last holder starts late | 0 | **50** | 0 |
| The same with four of seven | 0 | **50** | 0 |

Those figures are from prototypes. The first design assumed that under half of the disks are bad, where half are promised. No safe rule keeps its gain: after a power cut, a replica that never returns looks just like a last holder that is late.

A model of one entry and two campaigns found the kept design safe in all 18 million states of four replicas, two bad disks and three restarts.
It lost an entry without fences, with one answer fewer, and if a replica that everyone answered raised no fence. Each of those is now a script in `TestEveryPartOfTheGateIsNeeded`, as is a leader that repeats a fence and goes on. `TestTheGateWaitsForTheLastHolder` forks the first design.

## What building it changed

- **A replica raises its own fence early,** once it knows that half are at their gates. The prototype raised it as the gate opened. The last fence then voided the first election, and a power cut cost 1 s in place of 0.03.
  That fence stands in for those of earlier processes, so it need shut out only campaigns from before the start. `TestFencesCostAPowerCutNoElection` has the time. With that fence raised at the restart, the model found no fault in 25 million states, where we stopped it unfinished.
- **An open replica gives a fence when fewer than Q can sign,** and not only when no majority is open. A peer whose disk hangs answers pings as open, and answers no poll, so the asker would have had neither a marker nor fences.
- **A fence is two whole numbers.** The prototype packed 40 bits of the process's id with the count.
- **Fences are a frame of their own,** before their message. Networks of odd size send none.
- Two replicas use no fences, since half of them are all of the others. A condemned replica asks for none: it keeps its database until everyone has answered, or a marker has committed.

## What it costs

An ordinary restart among four or six now waits for a marker, which is up to two round trips more, so as to cost no election. One that passes by fences costs an election.
A leader that first hears an old fence late, from a replica that was cut off, also stands down.

## Checks

100,000 random schedules at 3 of 4 and 4 of 6, with up to half of the disks bad and keys restored, gave no violation or stall. An earlier run had one stall, which was the simulator's: it ended a pause without delivering what had waited.

On real processes, with the outside check's `short-4` (two cores, 12 operators, 30% of its voters), one of four was down while another restarted, on its own disk and then on an empty one. No promise was broken in 10 polls. The empty one was open 1.2 s after its start.

```shell
go test ./internal/node/ledger/replica/core -run EvenSizes -v -schedules 400000   # plays a quarter of that number
```
