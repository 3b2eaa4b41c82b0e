# Five thousand idle operators on one machine

**The problem.** They must take under 15 MB each and under one core together, within 32,768 threads, and any of them must be
able to verify 2,000 ballots a second a moment later.

Figures are from `quorumglass devnet --operators N`, read from `/proc` (`schedstat`, `smaps_rollup`) over 20 or 30 s, starting
about 20 s after the launch (250) or the last registration (5,000). The machine was shared and busy throughout, which inflates CPU times.

| | Operators | CPU each | Threads each | Private memory each |
|---|---|---|---|---|
| First version | 250 | 210 µs/s | 6.5 | 4.5 MB |
| No stale wake-up; only the first 100 catch signals | 250 | 141 µs/s | 4.7 | 4.4 MB |
| The same | 5,000 | 144 µs/s, 0.72 cores in all | 3.5 | 5.2 MB, at most 6.8 |

With 5,000, the three replicas took another 0.73 cores between them, and 1.2 GB each. That was 1.45 cores in all: a miss.

Later the profile of a close showed the runtime's monitor thread, which naps for 20 µs at a time whenever anything runs. Operators now
ask the kernel for 2 ms of timer slack. The next measurement, again one run on a shared machine, was **0.88 cores in all**: 0.44 for
the operators and 0.44 for the replicas, at 0.9 GB each. The replicas' share fell too, so a quieter moment accounts for some of that.
At bef39fc, once, on another, quiet machine, it was **1.06 cores, a miss again**: 0.58 for the operators, 0.46 for the replicas at 0.67 GB each,
and 0.02 for two gateways. We did not find out whether the machine or the code accounts for that.

- **Threads.** I guessed that `GOMAXPROCS=1` would be enough. At 6.5 each, 5,000 would have needed 32,500. Three of them are
  `signal.Notify`'s, and Go never gives a thread back. An operator is safe to kill, so `QUORUMGLASS_NO_GRACE` goes without.
- **Wake-ups.** `strace` showed two for each keepalive. A Go timer that is reset to a later time still wakes the process at the
  old one; a stopped timer replaced by a new one does not.
- **What is left** is a keepalive every 2.5 s and a heartbeat every 10 s, and their cost is the kernel's and the runtime's waking
  up, not our code. A 10 s keepalive would roughly halve it (not measured). But that interval, plus a second, is how long a paused
  replica can hide a new job from a third of its committee, and a poll must complete if its members are live for 5 s. It stays.
- **Failed:** sending the ledger's keepalives together, on a 100 ms grid, to share wake-ups. The replicas took 0.70 cores against
  0.73, while the unchanged operators moved by as much. It was taken out.

## From idle to busy and back

An operator has one processor until a backlog calls for more, up to eight. Fifteen seconds after its last work it goes back to one
and returns its memory, unless it holds a share ready for a close. With one poll of 8,000 ballots in 25 s on ten operators:

| Collector's pace while busy | Largest operator | Operators' CPU |
|---|---|---|
| 400% | 366 MB | 54.8 s |
| 200% (chosen) | 215 MB | 56.7 s, with 60 idle seconds and a small poll more |

Verifying ballots was 87% of a busy operator's profile; TLS, copying, coding, disk and collection shared the rest. Some 45 s after
the poll, the median operator was back at 10 MB. It keeps its 13 threads.

## Whose turn it is

`internal/node/operator/turns.go` holds the policy. Strict earliest-deadline-first was the plan, but ballots are free to send and
their poll's close may be earlier than another poll's decryption deadline, so a flood could have starved shares. Dealings and
shares now go before ballots, and ballots before background work, by deadline within each class.

When the n − t spare members go is in [the-close.md](the-close.md).
