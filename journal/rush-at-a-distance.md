# A rush on many machines

**The problem.** The targets for the worst tally wait at 80 ms are 1.5 s for `rush-80` and 1.8 s for `rush-10000`. Version 1 took 2.5 s for the second. One quiet poll takes 0.8 s.

Every run is listed, and the checker passed them all. Three replicas have eight cores each, and four gateways four. The operators have 10 or 40 machines of two.

| Workload | Commit | Machines | Replicas' send buffers | Tally wait: median, worst | Most stolen |
|---|---|--:|--:|--:|--:|
| `rush-10000` | ddd4d22 | 50 | 4 MiB | 3.55 s, 4.04 s | 8.4% |
| `rush-80` | ddd4d22 | 20 | 4 MiB | 3.11 s, 3.51 s | 2.7% |
| `rush-10000` | ddd4d22 | 50 | 32 MiB | 2.76 s, 3.17 s | 3.8% |
| `rush-10000`, in turn on the same machines | c40231f | 49 | 32 MiB | 2.56 s, 3.38 s | 16.1% |
| | d461799 | 49 | 32 MiB | 1.91 s, 2.26 s | 9.7% |
| | c40231f | 49 | 32 MiB | 2.93 s, 3.36 s | 7.0% |
| | d461799 | 49 | 32 MiB | 1.97 s, 2.40 s | 7.5% |

The last four audited three polls each. Two more attempts, one of each workload, never began: we had left the network too little time to come up.

## Where it went

Our first guess was the host, which took a fifth to a third of the leader's machine around the first run's close. But the second run was nearly as slow on a quiet one.
There we looked at the replicas' sockets five times a second.

- All 1,800 shares went to the leader, which pushed about 65 MB to each follower, over one connection each.
- From 0.5 s to 2.5 s after the close both connections' queues stood at 4 MB, and the leader's processors were mostly under 60% busy.
  That is the most that Linux lets a send buffer grow to by default, and at 80 ms it allows 50 MB a second. The lab's relay on one machine cannot show this.
- Those connections are idle before the close, so BBR began by measuring the round trip again, with four packets in flight for some 0.3 s.

| Option | |
|---|---|
| Raise `net.ipv4.tcp_wmem` on replicas | measured above, once; now in [the runbook](../docs/runbook.md#prepare-any-machine) |
| Set the buffer from the program | Linux caps that by another setting, which is lower still |
| Several connections to each peer | would need no setting; not built |

With the larger buffers the queues were empty by 1.9 s, and the leader's machine was 70 to 90% busy from the seal to the last result.
So in d461799 the replicas share out the polls' shares, which took a second off the worst wait. The target is still missed by half a second. What is left, by the medians: 0.13 s to the seal, 0.8 s to the first share,
0.1 s to the last, 0.3 s to publishing and 0.5 s to the observer.

The same 4 MiB bound the consensus stream, and may be what held the ledger to [3,000 batches a second](the-whole-day.md#too-many-batches). That is untested.

## Small packets

One run of `rush-80` at d461799 had packets of 1,500 bytes, on 20 machines, with the larger buffers and 30 audits. The checker passed it, with 47 ballots lost and none of them owed. But the worst tally wait was 12.4 s,
of which 11.6 s went before the seal, and 4,471 ballots were counted after the close. The two operators' machines that we looked at were 94 and 97% busy in the surge. We take that to be the tunnels,
which pay by the packet. It should be run again with more machines for the operators.

## Also seen

With 10,000 operators the largest replica reached 2.26 and 2.17 GB, a little over the [2 GiB that is documented](../docs/limits.md#memory) and well within its unit's limit. With the shares shared out it was 1.86 and 1.94 GB.
