# Limits on time, and liars, on real nodes

## The problem

`lab/sim` feeds the product's cores from some 5,000 lines of stand-in drivers. Every limit on time was asserted there, and so was every lie on simulated time.
The stand-ins do not follow the real drivers, and version 4 changes how dealings, shares and crowds travel. To port them would be to build each change twice.
So their limits and their liars move to `lab/sim/whole`, which runs the real nodes. The stand-ins go once somebody else has confirmed that the same limits hold there. **They are not ready to go yet:** the tables say what has no home.

```text
HEAVY=1 go test ./internal/lab/sim/whole -run 'Limits|Seal|Restarting|Gate' -v    # prints each time beside its limit
```

## How a time is taken

The stand-ins have no connections, and their observer holds a key or a result half a round trip after any replica could prove it. To compare like with like, a timed run:

- follows every replica's log, and takes the first to prove a milestone;
- has the organiser write straight to the replicas;
- first sends ballots through every gateway, and has voters share HTTP/2 connections.

The first try had no such warm-up. A lone receipt then took 0.77 s at 80 ms, and in a surge four sizes of five missed a limit. With it they took 0.53 s, and none missed.
So a gateway's first ballot pays about three round trips for connections, which no stand-in ever showed.

## The limits

A limit is seconds plus round trips. "Worst" is the longest on whole nodes at 1 ms and at 80 ms, with what was allowed in brackets.
It is of one run at each size, where the stand-ins play three. A test of the same name is in `whole/limits_test.go`, unless another is given.

| Stand-in's test | Limit | Worst at 1 ms | At 80 ms | On whole nodes |
|---|---|--:|--:|---|
| `TestLimitsWithNobodyInLine` | a key: 0.2 + 12 | 0.02 (0.21) | 0.93 (1.16) | holds |
| | a receipt: 0.03 + 5.5 | 0.056 (0.035) | 0.53 (0.47) | **missed,** at every size but one replica; not asserted |
| | the seal: 0.05 | 0.001 | 0.04 | holds |
| | the tally: 0.14 + 12.5 | 0.04 (0.15) | 1.02 (1.14) | holds |
| `TestLimitsInASurge` | a receipt: 0.3 + 5.5 | 0.26 (0.31) | 0.65 (0.74) | holds |
| | the seal: 0.16 + 5 | 0.06 (0.17) | 0.52 (0.56) | holds |
| | the tally: 0.21 + 17 | 0.10 (0.23) | 1.50 (1.57) | holds |
| both | no replica is ever unavailable | | | **no home** |
| `TestLimitsAfterALeadersDeath` | a receipt: 0.4 + 8 | 0.16 (0.41) | 0.80 (1.04) | holds, as `TestLimitsAfterALeaderIsKilled` |
| | a receipt: 1.2 + 9 | 1.03 (1.21) | 1.52 (1.92) | holds, as `TestLimitsAfterALeaderFallsSilent` |
| | the tally: 1.36 + 23 | 1.27 (1.38) | 2.65 (3.20) | holds, as `TestLimitsAfterALeaderFallsSilentAtTheClose`. One run before the warm-up missed it, at 4 of 5 and 1 ms |
| `TestLimitsAfterATotalOutage` | a receipt: 0.3 + 15 | 0.07 (0.32) | 1.21 (1.50) | holds |
| | the tally: 0.86 + 23.5 | 0.19 (0.88) | 2.47 (2.74) | holds |
| | the seal: 0.15 + 6 | 0.01 (0.16) | 0.25 (0.63) | holds |
| `TestLimitsAfterATotalOutageInManyDraws` | that tally, 400 times | | | use `-count` |
| `TestLimitsInARollingRestart` | a key: 0.4 + 20 | 0.03 (0.42) | 1.73 (2.00) | holds |
| | a receipt: 0.5 + 9 | 0.16 (0.51) | 1.51 (1.22) | **missed;** not asserted |
| | the tally: 0.86 + 23.5 | 1.08 (0.88) | 2.95 (2.74) | **missed;** not asserted |
| `TestLimitsWhenAPausedLeaderRestoresTheQuorum` | a receipt: 1.4 + 10 | 0.27 (1.41) | 0.77 (2.20) | holds, but a paused node's timers go on |
| `TestLimitsWithOneMemberTooFew` | names just the dead, in 2 s | | | holds |
| `TestWithNobodyMissingADeadGatewayDelaysTheSealByUnderFourSeconds` | the seal: 4, or 31 | 3.0; 29.8 | 2.9; 29.8 | holds |
| `TestAGatewayThatKeepsRestartingCostsNoVoterAndLittleTime` | the seal: 4 | 2.3 | 3.0 | holds, as `TestAGatewayThatKeepsRestartingCostsLittleTime` |
| `TestALoneReplicaSealsWithNoGatewayLeft` | the seal: 15 | 15.0 | 15.0 | holds |
| `TestAPeerThatFailsKeepsAReplicaAtTheGateForThreeSeconds` | a receipt: 2.5 | 0.32 | 1.92 | holds |
| `TestLimitsOnARestart` | serves in 0.3 + 8, 0.05 + 5, or 0.05 + 7 | | | **no home:** it reads the stand-ins' own state |
| `TestLimitsWithALeaderWhoseDiskHangs`, `TestSharesGetPastALeaderWhoseDiskHasJustHung`, and the three on slow disks | a receipt: 1.5 + 9; the seal: 2 + 9; the tally: 3.2; nobody lost | | | **no home:** a replica's disk cannot be slowed or hung from outside |
| `TestAReplicaThatHasJustStoppedApplyingKeepsNoPollShut` | a receipt: 2.5 | | | **no home:** nor can its applying |

We did not trace the three misses. After a restart the likely cause is new connections again. The lone receipt is late by about the 40 ms that a gateway leaves between two stores.

[Those with time to spare are now in CI](bugs/checks-that-could-not-fail.md), and the three misses are [an open bug](bugs/whole-nodes-miss-three-limits.md). The rest are heavy. Together they take five minutes of CPU, real nodes do not replay exactly, and a surge's seal and tally came within a tenth of their limits.
Before they take the stand-ins' place, run them many times, or on the repeatable runtime that `TestSweep` builds.

The five expected failures in the stand-ins' `limits_test.go` were not moved. Nor were the other scenarios of `sim_test.go`, `tickets_test.go`,
`starved_test.go`, `late_test.go` and `known_test.go`, which assert outcomes, nor the mutants of the cores.

## The liars

A liar is a stock node behind a mask, as in [the lab](lying-replica.md), so the product has no switch for it. Each test in `whole/liars_test.go` also fails if its lie was never told.
That caught our first test of a false total, in which the two honest boxes were sometimes done before the liar spoke. All passed ten runs of ten.

| Lie | Test on whole nodes | What it lacks |
|---|---|---|
| a gateway holds for ever | `TestAGatewayHoldsASealNoLongerThanG` | |
| a stranger holds a poll | `TestAStrangerHoldsNoSeal` | |
| a gateway clears falsely | `TestAFalseReleaseLosesNobodyWhoWasToldInLine` | |
| a gateway replays bundles | `TestReplayedBundlesCountOnce` | bundles that overlap, and forged receipts |
| a box adds up falsely | `TestOneBoxsFalseTotalIsNeverDecrypted` | |
| a replica refuses falsely | `TestAFalseRefusalReachesNoVoter`, `TestALiarAndADeadReplicaHideNoPoll` | fates that leave rows out |
| a replica answers falsely | `TestAReplicaThatAnswersFalselyBreaksNoPromise` | false news on a watch, and those fates |
| a replica forges commands | **no home.** The `dishonest-replica` trial does it, on processes | |

A sweep of whole nodes still draws no liar, so these lies meet only the faults that their tests name.
