# Memory across restarts (undone)

## The problem

With Q replicas running and every disk good, [a restart beside a dead replica](bugs/restart-while-another-is-down.md) stopped the ledger. So did [one death in a handover](bugs/death-in-a-handover.md). Nothing on a disk shows that it is the latest.

## Options

Only the last was built.

| Option | What came of it |
|---|---|
| Trust the disk, or a counter in the keys folder | A restored machine then loses confirmed entries |
| Trust folders that [are no copies](restored-machines.md) | A snapshot is none, so it would lose them with no other disk bad |
| Pass the state on through the handover's `exec` | It does nothing for a crash or an upgrade |
| **Keep the last promise in a file in `/dev/shm`, and have peers vouch that no other process has run** | Built, as a review of the design proposed, and undone |

Each process inherited a number, its line, from the file. A replica whose disk bore the file out passed the gate with a bare majority, itself included, if those peers had met no process of another line.

## Why it failed

A review [lost confirmed data with it in two ways](bugs/memory-vouches-for-an-old-disk.md). Each broke one of our guesses.

- We took it that no backup holds memory. A snapshot of a virtual machine does, with the boot's id. And since the line was inherited, peers vouched for every earlier state of it.
- We took it that some voucher would have met any other process. A barred peer is never polled, so it goes on vouching for the machine that the replica has left.

The core's simulation had passed 8,000 schedules, with a replica vouched for in 1,189, and 4,000 handovers with a death. But 250 random schedules also passed with either of the two conditions taken out, which should have told us how little that proved.

## Mends that were weighed

None was built.

| Mend | Why not |
|---|---|
| Vouch for the last process, not for a line | The voucher may have been down since the snapshot |
| Need vouchers that meet every majority without the asker | Of three that is both peers, so it gains nothing there |
| Make it an option | The loss would stay for whoever chose it |
| Keep it for handovers, passed through `exec` with no file | It may be sound, since the memory would end with its process. It needs an argument and a review of its own, and is the next thing to try |

The old bugs cost only time, and the new ones cost data, so the change was undone whole.
