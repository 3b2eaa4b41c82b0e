# Cheaper ballots

**The problem.** `full-poll` may cost all nodes together 6 ms of CPU for each acknowledged ballot. It had come down from 10.8
to 6.4, and we wanted 5, to leave slack for slower machines. The seven verifications of a ballot are only 1.5 ms of that
(0.21 ms each in `BenchmarkVerifySixteenBallots`). The ledger never sees a ballot, and yet took 68 s for 2,036 batches.

Everything here ran on a shared 32-core virtual machine (AMD EPYC, AVX-512), and each figure is a single run.

## Where it went

CPU-seconds in `perf record -g -F 199` of the whole of `full-poll`, before any change below:

| | Replicas | Gateways | Operators |
|---|---|---|---|
| Verifying ballots | 0 | 15 | 74 |
| Dealings and shares | 1 | 0 | 5 |
| TLS, HTTP and sockets | 9 | 28 | 19 |
| The disk, and erasure coding | 4 | 0 | 9 |
| The scheduler, waking and parking threads | 13 | 11 | 6 |
| The runtime's monitor thread | 8 | 7 | 2 |
| Background collection | 1 | 1 | 2 |
| The rest | 7 | 13 | 8 |
| Charged by the kernel, but in no sample | 25 | 22 | 37 |
| All | 68 | 96 | 163 |

I had guessed at presence, heap warming, collection and erasure coding. None of them matters. The ledger's cost is **waking
up**: its three replicas switched threads 7,000 times a second, mostly for timers, heartbeats and keepalives, each of which
passes through several goroutines. I take the unsampled row to be the price of those switches, but did not prove it.

## What was done

| Change | Measured |
|---|---|
| Replicas and gateways allow 1 ms of timer slack, as operators already allowed 2 | replicas' switches, 152,000 → 90,000 in 22 s |
| A replica that hears its leader, and that nobody waits for, sleeps 30 ms and not 10 | 90,000 → 72,000 |
| `procpace`: a lightly loaded replica or gateway keeps to one processor | 72,000 → 44,000; gateways, 62,000 → 39,000 |
| TLS records are gathered into one write | see the next table |
| A gateway reads a ballot straight into the memory where it stays | with the slack and the gathering: gateways' switches, 101,000 → 62,000 |

Those counts are from a cut-down `full-poll`, at its steady 200 ballots a second. They repeat far better than CPU times do.

`procpace` has a price. A burst that finds a node on one processor waits some tens of milliseconds for the others, and an fsync
can hold that processor for a millisecond or two. Its first version watched only the runtime's own queue, which cannot show
that the kernel is starving the process. It now also notices when it wakes late itself.

## Result

`bin/quorumglass-lab run workloads/full-poll.json`, with nothing else meant to be running:

| | Replicas | Gateways | Operators | ms a ballot | Receipt p99 | Disk a ballot | The lab's own CPU |
|---|---|---|---|---|---|---|---|
| Before | 67 s | 97 s | 160 s | 6.4 | 0.52 s | 120 KB | 253 s |
| All but `procpace` | 50 | 88 | 161 | 5.9 | 0.52 | 120 | 250 |
| With its first version | 43 | 84 | 184 | 6.1 | 0.53 | 120 | 299 |
| As it is now | 25 | 48 | 129 | **4.0** | 0.53 | 121 | 180 |

**Do not read that as 6.4 to 4.0.** The lab's work was much the same in all four, so its column shows how fast the machine
happened to be. Scaled by it, the last two runs come to 5.2 and 5.6 ms; scaled by the operators, whom these changes barely
touch, to 5.3 and 5.0. So the gain is about a sixth. The limit of 6 is met with some slack; 5 only on a good day.

The profile afterward could be taken only on the cut-down workload, before and after side by side, on a badly overloaded
machine. So these are shares of all nodes' samples, and rough:

| | Verifying | TLS, HTTP, sockets | Disk | Scheduler and monitor |
|---|---|---|---|---|
| Before | 31% | 22% | 8% | 11% |
| After | 34% | 22% | 8% | 8% |

No run with `GODEBUG=cpu.avx512f=off` counts: the machine was suspended during one and overloaded during the other.

## What lost

Sending a batch to one member over loopback, in µs of CPU a ballot at both ends, twice each:

| | 16 ballots | 64 ballots |
|---|---|---|
| HTTP/2, as it was | 143, 201 | 156, 183 |
| HTTP/2, records gathered (chosen) | 163, 185 | 124, 139 |
| The same, with frames of 512 KB and not 128 | 159, 166 | 118, 123 |
| HTTP/1.1 | 126, 136 | 95, 101 |
| HTTP/1.1, records gathered | 112, 118 | 84, 82 |

- **HTTP/1.1 for batches** (fbac7da, reverted) is the fastest, by about 0.3 ms a ballot over six members. But every request under
  way needs its own connection, and giving up on a slow member closes it. So a congested network would be sent handshakes just
  when it can least bear them. I judged that, and did not measure it.
- **Larger frames** gain little, and each connection keeps a buffer of the largest frame that it has carried.
- **Four processors instead of one** left the replicas' switches at 90,000. A thread is woken whenever any processor is idle.
- **Not verifying at the gateway** would save 0.3 ms, and let one bad ballot spoil a batch. Not built.
- **Hashing sixteen ballots side by side** should save about 0.1 ms, going by the kernel's benchmark. It needs a kernel for
  messages of unequal lengths. Not built. Only the ciphertext and part of the proof are hashed twice, for the digest and for the
  proof's challenges, and to change that is to change the proof.

## A poll in `rush`

A poll there cost 2.4 CPU-seconds, and now 2.0, with 56 MB of network: replicas 194 s, gateways 78, operators 326. Anchored
shares came in between those two runs, so the difference is not all this work's. Its batches hold two ballots on average, because most polls
get less than a ballot a second and a lone ballot does not wait. While votes came in, the replicas' profile was flat: system calls
were a quarter, applying entries 8%, and fsync 6%. I found no large and simple gain.

## What failed on the way

`disks` failed while the machine's load was 600: after all replicas were killed, the ledger took some 40 s to come back. Held to
three cores, it failed both without these changes (13 violations) and with them (8), on ballots that were sent in good time and never
acknowledged. So these changes are not the cause, and they are not the cure. Two `full-poll` runs at a load of 290, one of each
build, also left ballots unacknowledged.
