# Seals come late amid replicas' faults (open)

**Found by.** [The final checks](../final-checks-3-1.md) of 8f6264f1. It cost only time.

**Showed, in the simulation.** Seven polls were sealed 0.09 to 5.4 s past the limit of promise 4. In each a gateway failed near the close, and so did replicas.

**Cause.** Each seed was played again at 71e4a018, with every beat printed as the rules took it. Times are seconds from the close.

| Seed | The dead run's last beat is dated | It was logged | The next run was heard | Seal |
|---|--:|--:|--:|--:|
| 80002212 | −0.9 | −0.4 | 0.3 | 3.8 |
| `--harsh` 81025870 | −1.4 | −1.2 | −0.8 | 3.8 |
| `--harsh` 81037370 | −0.2 | 0.0 | 1.4 | 4.1 |
| `--harsh` 81032958 | −0.2 | **3.2** | | 6.2 |
| `--harsh --long-windows` 82015263 | −0.6 | **9.8** | 9.7 | 39.8 |
| `--harsh --long-windows` 82018495 | −0.5 | **16.1** | 16.3 | 46.3 |
| `--harsh --long-windows` 82025632 | −3.2 | **8.0** | 1.6 | 31.7 |

- **The first three are the checker's.** The gateway was back before the close, so the checker took it for sound. But its old run holds the poll for W of served time, as the manual says, and the elections that followed served none.
- **The other four are the product's.** A paused replica or a cut link kept the dead run's last beat. The rules count a run's silence from when it was last logged, or from when the next run was heard, so W and D began again.

**Not mended.** To count from the beat's own date, or to have replicas drop old beats, would lapse a live gateway whose beats are merely slow, and seal its polls without its voters. The wait costs only time, and ends at the last moment.

**Test.** `TestBugADeadRunsLateBeatHoldsTheSealAgain` is expected to fail.

## Not reproduced

A record of requests on real processes had 27 seals up to 3.3 s past their due time, in mixes that strike replicas or boxes. Some had no gateway under a fault and nobody given up, so neither cause fits those. The record has no beats, and its machine was crowded.
In 96 runs on simulated time, one or two of three replicas were killed, paused, cut off or slowed for 0.5 to 5.5 s, from up to 4 s before a close. No seal came over 1.3 s after the later of the close and the return of a quorum. Boxes that run apart were not tried.
