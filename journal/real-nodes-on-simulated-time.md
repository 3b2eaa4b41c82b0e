# Real nodes on simulated time

## The problem

A test of a whole poll had two homes. [The simulation](../docs/simulation.md) replays exactly, but its 3,000 lines of drivers are copies, and it ran
0 of the 25 statements in `line/press.go`, which gives up voters in line. Real processes run everything, but wait for each close, and
[fail when the machine stalls](ci.md). Even `-short` starts them: on one core the gateway's tests had not finished after 240 s.

The upgrade to version 3 also needs folders from earlier versions, with open polls. By the real clock those polls have closed minutes after they were recorded.

## The harness

A trial put three replicas, three gateways and six operators under `testing/synctest`, with round trips of 80 ms, and ran a 30 s poll of 20 voters.

| One core | Exact tallies | Final, after the close | Real time, median |
|---|--:|--:|--:|
| Quiet | 15 of 15 | 0.52–0.56 s | 3.9 s |
| A replica, a gateway and an operator stop near the close | 15 of 15 | 3.88–4.04 s | 4.4 s |

One run stalled for 30 s of real time and still gave 0.52 s. That became `lab/bubble`, on `lab/memnet`.

| How a node gets its network | Verdict |
|---|---|
| A global, as in the trial | No two tests at once, and no telling who dials, so no partitions |
| A value in the context | No wiring, but any call with a fresh context would reach a real socket |
| A field of each node's configuration | Chosen: six places pass it on |

Simulated time stands still while a goroutine waits for a mutex, and TLS and HTTP/2 hold one as they write. So writes never wait, which rules out `net.Pipe` and any limit on bandwidth.
A goroutine cannot be killed either: a killed node falls silent at once, but closes its files in order. Torn writes, slow links and a shortage of processors still take real processes.

## The recordings

| Option | Verdict |
|---|---|
| Build and run the old versions in each test | Needs git's history, and 40 s of real time for each network |
| Record with today's client | It stops working when the old ballot path is deleted |
| Build the recorder inside the old commit, and check in what it leaves | Chosen. The passes, receipts and archives are then the old version's too |

The loader starts simulated time a second after the recording, and restores the files' times, which operators read.

| What is held | How |
|---|---|
| Edition 1 on version 2.1 | Version 2.0 founds it, and one gateway stays on 2.0 |
| KeyGen, Decrypting | The poll needs all three members, and one is down |
| Closed and unsealed | The same, with a ballot in line |
| Publishing | The member with the first share stops, and the backups wait an hour |
| Anchored long before the close | The operators' epoch ends |
| Drawing | A race: the replicas are signalled as the request is answered. The test reads from the log that the draw came later |

Two guesses were wrong. We expected toy folders to compress to little. But a toy dealing is still 33 KB and an anchor 24 KB, all random, so a recording of 8 to 10 MiB
keeps 1.8 to 2.2. So there are four, and not all six mixes of version and ending. And `--log-mib=1` gave no snapshot with 1.5 MB of
proofs in the ledger. The recorder now makes transfers until there is one. No recording has dropped any of its log.

## `make quick`

`-short` is what CI's race step runs, so it must go on starting networks. A list of quick packages would miss new ones, and the gateway's and ledger's unit tests.
So `lab/quick` reads each package's tests and leaves out those that lead to a process. We guessed that this would do. It took 238 s on four cores, with three packages stopped at 100 s:
the ledger's clusters and the tests of the kernel's timers wait in real time within one process. `slow.txt` names those. With most of its lines, 1,242 tests took 91 s on four cores, compiling included, and the slowest package 34 s.

## The archive's format

A file named `format`, since version 2's verifiers ignore a stray file but refuse an unknown field in `poll.json`, and a zip comment is lost in unpacking.
