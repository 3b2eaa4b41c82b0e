# Earlier figures

The manual gives only today's figures. These stood in it until version 4, and are kept as they were written.

## Versions 2.1, 3.0 and 3.1

### Method

```shell
make build
bin/quorumglass-lab run workloads/rush.json --report rush.json
```

Nodes are real processes. [The lab](../docs/lab.md) audits every poll, and checks the promises.
A *tally* is timed from the close until an outsider has verified the result. A *lost* ballot got no receipt; a run fails if it was [owed one](../docs/promises.md#receipts).
CPU and network cover all nodes. *Steal* is processor time that the host withheld.

The builds are 9bda0fe7 (2.1) and d188c7cc (3.0), on fresh virtual machines with 32 AMD EPYC cores.
`rush` had the whole machine. Unless noted, the others ran two at a time, on 16 cores each. [The journal](the-final-figures.md) has more of each run.

### Beside version 2.1

The builds ran in turn. All passed, completing every poll, with at most 0.2% steal.

| | 2.1 | 3.0 |
|---|--:|--:|
| **`rush`:** 300 polls on 2,000 operators close together | | |
| Worst tally, s | 2.21, 2.19, 2.19 | 1.65, 1.47, 1.54 |
| Receipt p99, s | 0.50, 0.33, 0.33 | 0.36, 0.34, 0.39 |
| Lost, of 23,836 | 1, 3, 3 | 2, 2, 5 |
| CPU s a poll | 2.94, 2.55, 2.59 | 1.28, 1.28, 1.29 |
| **`full-poll`:** 50,000 voters in one poll | | |
| Worst tally, s | 4.52, 4.42, 4.46 | 1.47, 1.37, 1.50 |
| CPU ms a ballot | 6.3, 6.5, 6.2 | 4.0, 4.2, 4.0 |
| Network KB a ballot | 254, 254, 254 | 124, 124, 124 |
| **`trickle`:** 300 slow polls | | |
| Worst tally, s | 0.13, 0.24, 0.12 | 0.26, 0.30, 0.23 |
| Median receipt, s | 0.05, 0.06, 0.05 | 0.17, 0.17, 0.17 |
| CPU ms a ballot | 27.2, 28.2, 26.9 | 13.6, 14.0, 13.8 |

In `trickle` a gateway is killed, and 213 of 3.0's results warn that voters may have been shut out, though none was.

### Overload and distance

**Runs in bold failed the checker.** In version 3.0 all polls completed, except 102 of 300 in the failed `rush-4`.

| Version 3.0 | Steal, % | Lost | Of those, owed | Worst tally, s |
|---|--:|--:|--:|--:|
| `crush`, nodes on six cores | **17**, 5, 0 | **8,171**, 118, 65 | **6,226**, 0, 0 | **51**, 46, 38 |
| `brownout` | **21**, 6, 0 | **4,625**, 404, 472 | **3,026**, 0, 0 | **21**, 10, 11 |
| `rush-4`, nodes on four | **4**, 0, 0.5 | **5,269**, 10, 32 | **4,550**, 0, 0 | **36**, 10, 11 |
| `rush-80`, 80 ms apart | 5, 0, 1 | 53, 45, 40 | 0, 0, 0 | 7.4, 3.7, 3.6 |
| `brownout`, 32 cores | 2 | 108 | 0 | 5.6 |
| `noon`: 3,000 polls, 32 cores | 9 | 0 | 0 | 18.3 |

In version 3.1, build d943d9d3, all completed but one of `noon`'s.

| Version 3.1 | Steal, % | Lost | Of those, owed | Worst tally, s |
|---|--:|--:|--:|--:|
| `crush` | 2, 0, 0.2 | 60, 65, 67 | 0, 0, 0 | 57, 36, 46 |
| `brownout` | **3.5**, 0, 0.4 | **3,313**, 205, 203 | **871**, 0, 0 | **33**, 19, 23 |
| `rush-4` | **0.1**, 0, 0 | **1,725**, 30, 17 | **1,670**, 0, 0 | **31**, 13, 13 |
| `rush-80` | 0.5 | 44 | 0 | 4.1 |
| `noon`, on only 16 cores | **0** | **3,067** | **2,894** | **52** |
| `rush`, 32 cores | 0.4, 0, 0.4 | 2, 2, 0 | 0, 0, 0 | 2.19, 1.57, 1.61 |

Five more workloads passed once each, and `one-poll` failed because the lab sent its ballots late. [The journal](what-the-fixes-cost.md#the-final-build) has every run, and [the changelog](../CHANGELOG.md#version-31) the cost beside 3.0.
With the machine to itself, [an earlier build](bugs/ballots-waited-in-the-lab.md) of 3.1 passed `brownout` three times of three.

### Targets

Ratios are of medians, to version 2.1. **† marks an earlier build,** mostly run once.

| | Target | Measured | |
|---|--:|--:|---|
| `crush`, `brownout` and `rush-4` pass | 3 of 3 | 2 each. In 3.1: 3, 2 and 2 | met only for `crush` in 3.1, [with a changed lab](bugs/ballots-waited-in-the-lab.md) |
| `brownout`, 32 cores: worst tally; receipt p99 | 3.6; 4.5 s | above; 2.7 | missed; met |
| `rush-80`: the same | 1.5; 0.7 s | above; 1.0 | missed |
| `rush`: worst tally; CPU | 0.4; 0.45 times | 0.70; 0.49 | missed |
| `trickle`: CPU | 0.3 times | 0.51 | missed |
| `full-poll`: CPU | 0.35 times | 0.64 | missed |
| `full-poll`: network | 130 KB | above | met |
| The best rate, kept in a surge | 95% | 50 to 70%† | missed |
| Ballots a second per core, into 300 polls | 250 | 260, but p99 5.2 s† | missed |
| Into one poll | 600 | 275† | missed |
| 2,000 idle operators, scaled from 1,000 | 0.4 cores | 0.8† | missed |
| Worst wait with a box; gateway killed | 3.5 s more | 0.4; 2.5† | met; leader, combiner untimed |
| `noon`: lost; worst tally | 0; 10 s | above | met; missed |
| `noon`: peak of disk | 60 GB | 35 | met |
| [20,000 idle polls](what-a-replica-pays-for.md), at a replica | 0.1 cores | 0.06† | met, with no other nodes |
| [A roll of ten million](standing-rolls.md#ten-million) | 600 s; 1 GB | 543; 0.42† | met; voting on it is untimed |
| [Default prices](prices.md#version-3-five-years-at-the-briefs-volume) bear 300 large polls a day | five years | simulated† | met |

What stands in the way:

- **Tallies.** A close is [bound by processors](key-and-tally.md), and cryptography is a tenth of it. The rest is HTTP/2, signatures and syncs for [some thirty messages a poll](a-line-of-polls.md). It also needs eleven round trips.
- **A ballot's CPU.** A gateway and each box that signs check its proof, which puts [the floor](cheaper-ballot-path.md) at 1.3 ms. HTTP/2 is the largest part of the rest.
- **Surges.** Each voter sends four stubs, which [take most of the processors](what-a-surge-costs.md). With fewer, two lying gateways could shut a voter out.
- **Idle operators.** Keepalives cost most. Without them, a dead connection could hide a poll.

### The voter

From earlier builds, in Chromium slowed four times, on a crowded machine. No real phone or screen reader was tried.

```shell
go test ./web/browsertest -run '^$' -bench 'LinkToForm|WidestBallot' -benchtime 3x
```

| From the link to the form | 2.1 | 3.0 |
|---|--:|--:|
| KB, in five requests | 87 | 114 |
| Seconds on Slow 4G | 2.8, 3.0, 3.1 | 3.2, 3.2, 3.4 |

Medians of three, from the tap to the review:

| [The widest ballots](elections-in-the-browser.md#the-widest-ballot) | After 5 s of reading | With none |
|---|--:|--:|
| A transferable vote, 9 of 40 | 0.7 s | 2.1 s |
| A pick of 2,048 options | 1.3 s | 2.1 s |
| A ranking of 37, with ties | 1.4 s | 2.5 s |

The page and `poll create` [got slower](a-newcomer-to-version-3.md#speed); `audit` and `export` kept their speed.

## A ballot's cryptography, in version 3


```shell
go test -run '^$' -bench 'RollBallots|CheckStub|Solve|Admission' -cpu 1 ./internal/crypto/...
```

On one core of a busy AMD EPYC with AVX-512, `standard`, 11 of 21; medians of three runs. Trust the ratios.

| Ballot | Slots | KB | Make, ms | Verify, ms |
|---|--:|--:|--:|--:|
| 16 options | 16 | 33.7 | 4.5 | 0.34 |
| 297 options, 50,000 voters | 594 | 51.6 | 7.3 | 0.55 |
| 2,048 options | 2,048 | 85.8 | 16.5 | 1.11 |
| 13 of 14 ranked | 603 | 52.0 | 7.3 | 0.57 |
| 9 of 40 ranked | 603 | 52.3 | 7.7 | 0.59 |
| 13 of 14 ranked, 30 voters | 90 | 36.7 | 4.9 | 0.38 |

Checking a stub takes 0.07 ms. Finding 20,000 different rankings from their sums takes 1.0 s. Admitting a job takes 4 µs with 16 options, and 0.2 ms with 2,048.
Finding what would fit, which only clients do, takes 19 ms for one of 256 different questions.

## A committee's, in version 3


```shell
go test -run '^$' -bench Committee -cpu 1 ./internal/crypto/bfv
```

At `standard` and 11 of 21, on one core of a busy AMD EPYC with AVX-512. Times are in ms, and are medians of five runs. Single runs differed by up to half, and once by more.

| Poll | Dealing, MB | Make | Verify | Share, KB | Open and prepare | After the close | Verify |
|---|--:|--:|--:|--:|--:|--:|--:|
| 16 options | 0.67 | 19 | 4.0 | 49 | 7.0 | 0.48 | 0.20 |
| 2,048 slots | 1.16 | 34 | 6.5 | 76 | 10.8 | 0.73 | 0.28 |
| 594 slots, 16 groups | 1.82 | 132 | 15 | 150 | 12 | 2.4 | 0.75 |
| 5,000 ranked ballots | 2.30 | 186 | 21 | 193 | 17 | 4.6 | 1.4 |
| 20,000 ranked ballots | 6.50 | 618 | 78 | 557 | 29 | 18 | 6.8 |

With 16 options, opening alone takes 0.27 ms, a prepared share holds 1.7 MB of memory, and a lock adds 20 KB to a dealing.

## ElGamal

On one core of a shared AMD EPYC. A ballot stays at 34 KB because 13 of them are the ciphertext, and 20 the proof. [The best that we could work out](wide-and-ranked-ballots.md) was 25, with a new ring and field.

| Pick one of | 16: Quorumglass | 16: ElGamal | 256: Quorumglass | 256: ElGamal |
|---|--:|--:|--:|--:|
| a ballot, bytes | 33,507 | 1,328 | 41,248 | 9,392 |
| make it, ms | 3.2 | 2.0 | 5.7 | 16 |
| verify it alone, ms | 0.24 | 0.78 | 0.42 | 5.0 |
| verify it in a batch of 64, ms | 0.28 | 0.43 | 0.38 | 2.9 |

## Belenios and Lattigo

[Belenios](https://www.belenios.org/) is a mature verifiable voting system on ElGamal. [Lattigo](https://github.com/tuneinsight/lattigo)
has a threshold protocol of its own, over the same ring as ours. One script plays the same poll with all three, one after
another on one core, and checks each tally. It needs Debian's `belenios-tool`.

```shell
internal/lab/compare/run.sh
```

One choice of 4, any 6 of 10 to decrypt, and 100 ballots, in one run with Lattigo 6.2.0 and belenios-tool 2.0.
The first column is from a second run, with `GODEBUG=cpu.avx512f=off,cpu.avx2=off`.

| | Quorumglass, portable | Quorumglass, AVX-512 | Lattigo | Belenios |
|---|--:|--:|--:|--:|
| make a ballot, ms | 8.9 | 4.3 | 0.55 | 53 |
| verify a ballot, ms | 1.0 | 0.32 | cannot | 28 |
| a ballot, bytes | 33,081 | 33,433 | 33,086 | 7,739 |
| make the key, all parties, ms | 358 | 91 | 11 | 1,340 |
| decrypt, all parties, ms | 159 | 60 | 1.3 | 16,821 |
| audit 100 ballots, ms | 172 | 54 | cannot | 2,359 |

- The lead over Belenios says little. This old build has no elliptic curves, and each step starts a process and reads the archive.
  Making a ballot leaves out its check of the trustees, and verifying one is what each adds to `election verify`.
- The gap to Lattigo is what the proofs cost. Its shares are handed over in memory, with no private channels.
- Nothing here includes a network, a disk, or our checks of the log.
