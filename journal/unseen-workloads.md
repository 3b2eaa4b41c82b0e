# Workloads that nobody had tuned for

Somebody who had written none of the code wrote some 35 short workloads at the standard profile, and had the lab check each
against [the promises](../docs/promises.md). The machine was shared and often overloaded, so the figures are single, noisy runs.

## What was tried

One, three and five replicas; a lone gateway, killed; committees from 2 of 2 to 32 of 32; too few operators; 256 counters of
each kind of question; round trips of 20 to 200 ms; polls with no ballots; windows of 0.5 s; every fault on committees at
every stage, and on combiners; faults that never end; the leader wiped and rolled back during key generation and at the
close; all replicas killed, paused and cut off across deadlines, for up to 40 s; three bad submissions for each good one;
and two or four cores without AVX-512. The lab refused none of them. No acknowledged ballot was lost, and no payment or final state was wrong.

## What broke

| What | Before | After |
|---|---|---|
| A gateway cut off at the close, after the other had failed earlier: worst tally wait | 1.53 s | 0.26 s |
| A follower paused or cut off while polls close: worst tally wait | 1.92 s | 0.88 s |
| A gateway paused or cut off: worst receipt wait | 2.8 s | 1.3 s |
| Five replicas restarted, at 80 ms: a poll is seen to fail, after their start (limit 2 s) | 2.2 s | 1.7 to 1.9 s; 2.1 to 2.9 on an overloaded machine |
| The same with 300 operators on two cores: the ledger is back | never | after 10 s |

The causes are in [bugs.md](bugs.md). For the last, we first blamed the lab's relay and gave the replicas one of their own.
The changes to the product were enough without that, so the lab is as it was.

## What still fails

- **The 2 s limit on a failing poll, at 200 ms round trips.** After all replicas restart, connecting, the gate and an
  election are ten round trips. A leader cut off at the deadline costs 2.2 to 2.4 s, and once cost 3.5.
- **The same limit on a machine with no processor to spare.** With 300 operators on two cores or four, polls fail seconds
  late after an outage, and some miss their key windows. With 2,000 on 32 cores, two were seen 2.2 s after a restart of all replicas.
- **Overload can still feed itself.** `disks` passes on the whole machine. On three cores it had no processor to spare from the
  20th second, and the ledger committed next to nothing from the 44th to the 122nd. Two causes are mended, and on three cores it
  still fails: see [small-machines.md](small-machines.md).
- **The rule for receipts, at its edge.** An outage that begins 4.98 s before a close excuses nothing, and four ballots sent
  in the 0.4 s before it, which a gateway was still batching, were never acknowledged.
- **Key windows of 0.5 s** were missed at a load average of 127, and met on the idle machine.
- When the whole machine is suspended, ledger time catches up only at the next reading of the clocks. In that moment a
  ballot can be counted, with a receipt, after the close by the wall clock. The lab does not count such a run.

A timed fault that comes after the last poll has ended fails the run. So does one aimed just after a close, if the tally beats it.
