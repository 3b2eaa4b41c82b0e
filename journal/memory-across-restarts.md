# Memory across restarts

## The problem

With Q replicas running and every disk good, [a restart beside a dead replica](bugs/restart-while-another-is-down.md) stopped the ledger. So did [one death in a handover](bugs/death-in-a-handover.md). Nothing on a disk shows that it is the latest.

## Options

Only the last was built.

| Option | What came of it |
|---|---|
| Trust the disk, or a counter in the keys folder | A restored machine then loses confirmed entries |
| Trust folders that [are no copies](restored-machines.md) | A snapshot is none, so it would lose them with no other disk bad |
| Pass the state on through the handover's `exec` | It does nothing for a crash or an upgrade |
| **Keep the last promise in a file in `/dev/shm`, and have peers vouch that no other process has run** | Chosen, as a review of the design proposed |

[memory.go](../internal/node/ledger/replica/core/memory.go) has the argument. It is tried only after 300 ms, and only if no majority is open, so other starts go as before. It costs one write to memory for each write of the log, and no sync. Version 3.0 vouches for nobody, and its polls end a line.

## What is left

- A reboot, a container that is made afresh, and any system but Linux wait as before.
- At a handover fewer peers vouch than would prove that no other process has run. To fool them, the replica must be moved in the middle of the handover, and then started again on its old machine, which the runbook forbids.
- A process of version 3.0 leaves the file as it is. It would take a replica and all who vouch for it going back to 3.0 together, and then a snapshot with no reboot, to make use of that.

## Tried

`TestSimulationWithMemories` adds reboots, restarts beside absentees, and moves to a new machine and back, to the core's random faults. `TestAMemoryLetsInNoReplicaThatHasForgotten` has a case for each of the two conditions.

Of 8,000 schedules all passed, and in 1,189 a replica was vouched for. So did 4,000 handovers with a death. With either condition taken out, the scripted case fails, but 250 random schedules do not, so those are weak evidence.
