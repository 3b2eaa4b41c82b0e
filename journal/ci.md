# Running the tests side by side

`go test ./...` runs as many packages at once as there are cores, and a dozen of ours start networks of real processes.

On two cores of a machine that was busy with other work, the lab's `threshold` trial failed. It wants five members to deal
within a key window of 2 s, and four did. The lab's checker found no promise broken, since with fewer than t live that poll had to fail anyway.
Everything else in that run was five or six times slower than usual too, so we timed the fifth dealing, three times each:

| On those two cores | From the draw to the fifth dealing |
|---|---|
| the trial alone | 0.33, 0.34, 0.53 s |
| beside three other trials, as `TestTrials` runs it | 0.64, 0.95, 1.23 s |
| beside those and another package's tests (once: the failure) | over 2 s |

So `make test` runs the lab's package after the others, by itself. No test, limit or workload was changed. On 32 cores
that costs about a minute. `-p 1` would do the same, but makes every package wait for the others' polls to close, and the
others did not need it: they passed 32 at once on eight cores.

The lab's tests, and others whose polls close by the clock, fail if the machine stands still while they run. That happened
to `TestRunbook` (ballots too late) and `ledger.TestRestartInEveryStage` (a dealing too late) beside another program that
took the load average to 600, in the minute in which one `sync` of the disk took about 70 s. They are not retried, since a retry
would hide real failures too.

## Verdicts that hung on chance

`.ci/run` once failed because a trial left to the draw whether the audit met a false piece. So we read the trials and the
tests that start processes for others of that kind, and ran everything many times. [changed-tests.md](changed-tests.md) has each change.
The code changed under these runs, and failures are counted whatever their cause.

| What ran | Where | Runs | Failures |
|---|---|---|---|
| the lab's package, with every trial | 116 on two cores, 30 on eight | 146 | none |
| every other package but the browser's, side by side | 56 on two cores, 30 on eight | 86 | 2 `TestDemo` and 1 `TestPowerLoss` (ports); 3 `TestReplacingAReplicaAtANewAddress` |
| `-race -short`, without the browser's | 55 on two cores, 31 on eight | 86 | in one run, `TestPresence` and `TestAFailedFsyncStopsTheNodeAndConfirmsNothing` |
| the ten packages that start networks, four at once | two cores | 49 | 3 `TestReplacingAReplicaAtANewAddress`; 2 `TestRunbook` |
| the same, `-race -short` | two cores | 17 | 1 `TestCatchingUpFromASnapshot` |
| `make demo`; the drand test | two and eight cores | 46 each | none |
| single trials and workloads, seven at once, 54 to 186 times each | ten cores of a busy machine | 1,231 | 1 `secrecy`; 7 beside a stalling disk |
| the browser's tests | the same | 49 | none |

Two failures were the product's: an operator marked away twice ([bugs.md](bugs.md)), and a stopping replica that called itself overloaded.

- **Reading and repeating find different things.** Three chances of 1 in 165 to 1 in 465 were found or explained by reading, and
  would seldom show in a hundred runs. Repeating found races that we had read past.
- **A trial must force its situation.** Keys are not seeded, so neither is the draw, and gateways and readers favour low member numbers.
- **The ports of outgoing connections do not begin at 32,768 everywhere.** Tests use a loopback address of their own, or ports under 16,000.
- **One write does not show that every replica is back.** Wait for all of them before stopping one.
- **Faster code uncovers tests' races.** One test never failed until replicas started sooner, and then failed one run in six.

What is left is the machine. Seven trials failed at four moments when other work held up the shared disk. In three of those a
probe saw one `fsync` after another take 0.5 to 1.5 s. In the first, which struck four networks at once, a lone replica took over a
second for each commit. The trials' limits are promises, so they stay. Sixteen `dishonest-members` at once on ten cores fail too.
Run `.ci/run` with nothing beside it. The rapid tests are still unseeded: they passed 2,000 job histories, 200,000 draws and 300,000 fees.

## The race detector on a crowded machine

`.ci/run` failed a second time, in four tests under the race detector, on a virtual machine whose host was taking 30 to 50% of its processors.
The logs looked like a slow disk: two seconds to read an empty folder. That guess was wrong. `internal/node/ledger/replica` alone failed in the same way, with 83 s of
user time and 420 s in the kernel, and a profile put 94% of the samples in page faults. The detector reads each fresh page of its own memory and then writes
it, and the kernel must then interrupt every core that the process is on, and wait for those that the host has put aside.

| `internal/node/ledger/replica -race -short`, once each | Time | In the kernel | |
|---|--:|--:|---|
| 16 processors | 175 s | 420 s | failed |
| 16, two tests at a time | 201 s | 502 s | passed |
| 4 | 82 s | 80 s | passed |
| 4, with that memory cleared in place, beside three other packages | 48 s | | passed |

So the race step gives each package four processors, and both steps run fewer packages at once. The host's load changed between these runs, so they show only the direction.

We then ran the other packages' tests on one core that froze for 2 s every 4 to 12 s, and mended those that raced a clock by accident;
[changed-tests.md](changed-tests.md) has each. That found two faults in the product: a replica gave up on peers that were only slow, and took its own pauses for their silence.
The lab's package passed on four cores with up to 44% stolen, and with freezes of 0.5 s. With freezes of 1.2 s it does not always: its limits are promises.

After that `.ci/run` passed on clean clones in 873 s and 711 s, with up to 60% stolen. We noted that `TestRunbook` still needed some speed.

## Finding the margin

`.ci/run` failed a third time, in that very test. Four passes had told us nothing of how near it was to failing. Running several copies at once does: six of `TestRunbook` on 16 cores
all failed, which showed [a slow copy in the product](blobs.md#copying-to-a-blank-replica) and [limits that asserted speed](changed-tests.md#the-runbooks-limits-in-idle-time).
So we loaded everything in that way, on a host that was stealing over half of what we used.

| At once, on 16 cores | Cores to a copy | Failures |
|---|--:|---|
| two of `make test` | 8 | none |
| four of `make test` | 4 | `TestRunbook` in one, by the limit that was then replaced too |
| three of the race step | 5 | none |
| three of `make test`, with the new `TestRunbook`, on a quieter host | 5 | none |

Do this after adding a test that runs in real time. What is known to remain: the lab's trials fail if the machine stands still for over a second at the wrong moment.

## A no that was remembered

`.ci/run` failed a fourth time, in `TestReplacingEveryGateway`: for three minutes a new gateway could not get a batch. It was no matter of speed. Of 24 copies
on four cores, 4 hung, and the rest passed in their usual time. With the fix, 40 of 40 passed.

A gateway looked a caller's key up once, when it dialled. New gateways learn of the settings up to half a second apart, so the first to learn dialled fellows that did not know it yet, and they held
its calls for as long as the stream lived. That shows only if no member has a home at that gateway, which is one time in eight in this test. A replica that lagged could do the same to an operator's repair.

Asking again on a timer would have mended it, at the price of a lookup for each idle stranger, for ever. Instead a stranger's *call* has its key looked up, and ends the stream if the answer is still no.
So no answer is remembered, the caller hears at once, and a connection costs at most two lookups.

## The threshold trial

It had failed once on two cores, beside three other trials: no member dealt within the window of 2 s. We suspected a stalled watch or scheduler, and logged each step of a dealing.
All of these runs shared their cores with five packages' tests as well.

| Four trials at once | Runs | From the draw to the fifth dealing |
|---|--:|---|
| four of `threshold`, on two cores | 8 | 0.27 to 0.85 s |
| `TestTrials`' first four, on two cores | 3 | 0.60 to 1.51 s |
| the same, on one core | 5 | 0.5 to 1.2 s in two; in three, over 2 s |

In the run that we traced, where again nobody dealt, nothing stalled and no timer was waited for. The news of the draw took 0.46 s, fetching the keys 0.45 s, dealing 0.29 s, sending 0.23 s, attesting 0.51 s and committing 0.83 s.
The four trials start together and request their polls at 1 s, so some sixty processes have their busiest moment at once.
No order of work inside one network would have helped, for that poll was already first in every queue. So the cause is a want of processor time, and [the test was replaced](changed-tests.md#chance-failures-of-version-2).

## Version 2, crowded

Before version 2 landed we looped its packages for a hundred minutes, while the code still changed. The lab's package had two or three cores to itself.
The others ran nine at once on five cores, and later three at once on two. Other work shared the disk.

| Package | Plain: runs, failures | `-race -short`: runs, failures | Cause |
|---|---|---|---|
| `cmd/quorumglass-lab` | 25, 5 | | 1 act that could not be staged, and 1 race with the watch for crashes, both mended; 3 `upgrade` in one minute |
| `internal/node/ledger` | 13, 0 | 13, 3 | 2 of a stranger's test, mended; 2 of `TestAReplicaFetchesOnlyTheHistoryThatItLacks`, starved. One run had both |
| `deploy` | 14, 1 | 14, 0 | `TestRunbook`, starved |
| `web/verifiertest` | 13, 1 | | `TestRealPolls`, starved |
| `web/browsertest` | 13, 1 | | a click on a link that was being redrawn, mended |
| thirteen more that take real time | 13 to 15 each, 0 | 12 to 14 each, 0 | |
| all the rest | 3,616 of both kinds, and at least 3 of each, 0 | | |

The rapid tests also passed 50,000 cases each, and those of the rules 3,000. `make test` passed on two cores at the first try, in 1,064 s.
[changed-tests.md](changed-tests.md#a-stranger-who-was-refused-for-the-wrong-reason) has the mended ones.

The *starved* tests were left as they are. Each ran out of a minute, or of a poll's 30 s, with nine packages on five cores, and none failed afterwards.
The three failures of `upgrade` were on different cores. Replicas took up to 13 s to restart where they take one, so the edition began after the last close; no promise was broken.
The lab itself was on time, and we had just written 2 GB, so we infer that the disk stalled. We did not measure it.

## The race detector on simulated time

One run of the race step in three died with a segmentation fault in `internal/net/client`, with Go 1.26.8. It was on a system stack, outside Go code, while a `synctest` bubble fired a timer.
No race was reported. We take it for a fault of the detector's runtime, and have not shown the cause.

So whole networks on simulated time are skipped under `-race -short`. `make test` still runs them, and so does `-race` alone. The price is that CI no longer looks for races in those tests, which are most of those of edition 3's gateway.

**Traced since.** In Go 1.26.8 all the timers of a bubble share one context of the detector (`unlockAndRun` in `runtime/time.go`), and a goroutine that receives from a timer which is already due runs it on its own thread. Two can then use that context at once.
Eight goroutines that each receive from `time.After(0)` 20,000 times in a bubble, with none of our code, failed in 10 runs of 10 with four processors, and in none of 10 with one.
So CI runs two whole networks under the detector again, with `GOMAXPROCS=1`. All of them would take too long on one processor.

## A test that needed busy neighbours

`TestProcessorsComeBackForABacklog` failed CI: "there are 16 processors, want 32". It offered work for eight cores and demanded all of them back.
The pacer goes from 1 to 4 to 16, where eight busy goroutines are half a load, and rightly stops. So the test passed on up to 16 cores, and on 32 only when a neighbour made it wake late.
We had looped it on two cores and run CI three times beside other work. We had never run it on a quiet large machine.

It now offers twice as much work as there are processors, which fills them on a quiet machine and makes long waits on a busy one.
Its first half, that an idle process falls to one processor, had the opposite need: 1.5 s with no late waking. That half is now `TestAnIdleProcessKeepsOneProcessor`, on simulated time.
Both passed 20 times each on 2 and on 32 cores, with and without the race detector.

## A change of a ballot that came too late

Looped on crowded cores, `TestVotesAreChangedAndACloseMoved` failed at once: two changes were "wrongly refused as TooEarly". Its seed has one voter's first ballot due 10 ms before the close, and another's first change 16 ms before.
Both came late, and were rightly refused. The lab then sent each voter's next change, and `TooEarly` is the documented answer to a change of a ballot that was not counted.
So the checker was wrong. It now allows that answer just when the ballot before has no receipt. Whether that ballot was owed one is judged as before.

## The organiser's tests, crowded

We looped the tests of the organiser's tools for an hour on six cores, with 2, 4 and 32 processors. The machine's load was 60 to 480. No test failed.

| What ran | Runs |
|---|--:|
| the command line's new tests of changed votes | 50 |
| its other new tests | 5 |
| the organiser's new tests | 18 |
| the three browser tests that had failed or hung before | 16 |
| `audit`, `web/verifiertest` and eight packages of `internal/net`, whole | 2 |
| `internal/organiser`, `internal/cli` and `web/browsertest`, whole | 1 |
| those three and `audit`, with `-race -short` | 1 or 2 |

So few runs say little of a failure that comes once in a hundred. One more run of `web/browsertest` was cut off by the loop's own limit of 15 minutes; the whole one took 977 s.

Another loop saw two failures. One test [raced a close](changed-tests.md#four-browser-tests-that-raced-a-close). And `TestConsole` got fewer than the 500 messages in two minutes that it asks for.
We infer that the disk stalled: ten minutes later some task was waiting for it 85% of the time, and a run that passed sent nine messages a second. That limit stays.

## Three trials on starved cores

With four packages and other people's builds on four cores, `TestTrials` failed three ways in one run.

- `loss` wanted the audit to name ballots 0, 2 and 23, and it verified ballot 0. The trial took a ballot's two signers to be the only boxes that had it. But a gateway that finds one slow sends it to the third as well.
  We infer that cause; the run's folders were gone. The trial now asks the last box which of those ballots it has, and wants the audit to name exactly the rest, and at least one.
- In `dishonest-gateway` an act outlasted its poll's 15 s. In `upgrade` the restarts took 101 s, and outlasted the polls. Neither history broke a promise, and both are left as they are.

## How near the gateways' tests come to their limits

Two tests of `casting` had failed once in 12 runs and once in 300. To find others, a scratch build logged both sides of each `<` or `>` that directly guards a test's error, in `casting`, `gateway`, `closes`, `bubble` and `net/client`. Their tests ran a few times each, and those that varied near a limit were then looped, with 2 or 6 processors. None of some 3,500 runs of single tests failed, so nothing was changed.

| Test | Runs | Limit, ms | Least to spare, ms |
|---|--:|--:|--:|
| `TestASealThatAwaitsARestartedGatewayDoesNotAlsoAwaitItsNextBeat` | 236 | 4,450 to 4,650 | 25 |
| `TestStubsOfSomePollsShutNoOtherOut` | 411 | 100 | 31 |
| `TestAPollsOwnGatewayVouchesOnlyForAURLThatItChecks` | 236 | 100 | 38 |
| `TestARestartAtTheCloseLosesNoTicketAndLetsNoStrangerHoldThePoll` | 211 | 4,500 | 75 |
| `TestReceiptsOutliveOneBoxAndVotersOutwaitTwo`, cut off | 36 | 500 | 100 |
| `TestAGatewayThatHangsIsWaitedForOnce` | 31 | 3,800 | 418 |
| `TestALiarBesideASlowGatewayNeitherFakesNorChoosesAClose` | 32 | 6,000 | 420 |

The worst times look like ceilings, and not like tails: the first test's was the same after 3 runs as after 236.

This says nothing of a check with no number in it, such as who is named. The two tests of random faults at a close ran 70 times each, and `TestSomeFaultsAcrossAClose` 7 times. Most others ran a dozen times or fewer.

## Lanes

At version 3.1 `.ci/run` took 2,254 s on 32 cores, because its steps waited for each other. With every package side by side on a busy machine, the plain tests used 108 core-minutes
and the race step 86. So the cores were mostly idle.

It now runs three lanes at once: `make test`, the race detector, and the demo with the linters and the other systems' builds. The lab's package has six cores of its own, and all else shares the rest.
The longest packages start first. Under 16 cores the lanes take turns.

| Option | Verdict |
|---|---|
| Fixed cores for every lane | Rejected by reasoning: a lane that ends early would leave its cores idle. Only the lab plays against the clock |
| No tests of processes under the detector | Not done. Many run the client or the organiser in their own process, so the check would be weaker |
| Test data in memory | Not done. Some tests need a real file system, and would skip or pass unseen |
| A mark for open bugs that show only sometimes | Rejected: it would excuse any test. Each gets five tries to fail |

Open bugs' tests are left out of the race step, where a race would have passed for the failure that they expect. The lab's checker excuses a warning when its cores were 90% busy, which is easier to meet on six.

The first two runs shared the machine with other work, at a load of 100 to 170. They took 1,266 and 1,210 s, and both failed, on tests that the day's changes had broken or shown wrong.
In the second, the rules' package started last and took 442 s under the detector, so it now starts fourth.

The third had the machine to itself, and took 795 s. It failed on [a race in the product](bugs/rehearsal-in-one-batch.md).
The fourth took 676 s, and failed on [a race in `TestConsole`](changed-tests.md#five-tests-that-the-first-runs-of-version-4s-ci-failed).

## A seal that never came

`.ci/run` failed on another machine, under the race detector: `TestEveryWayToAStateGivesTheSameKeys` waited a minute for a seal. Its gateway needs 3 s in which the ledger serves, and a second between two entries is an outage.

| Tried | From the close to the total |
|---|---|
| Six copies under the detector on one core | sealed in 3 s, each time |
| The jump of the clock lands up to 20 s after the close | sealed in 0.1 to 5.6 s |
| Every sync takes 0.1, 0.4, 0.7, 1.1 or 1.5 s | about 6, 11, 42, 66 and 69 s |

So want of processors alone does not do it, and a slow disk comes near the minute. We infer that the lanes stalled their one disk; the failure itself was not reproduced. The test is unchanged.
The race lane now keeps its data in memory, since the first lane runs the same tests on the disk. Packages that only compute, which used most of the processors, run at the lowest priority (`.ci/yield`).

The first run after that shared the machine with other work, at a load of 100 to 290, and took 1,604 s. It failed on two tests that the day's changes had broken, on [three that a slow machine upset](changed-tests.md#a-liar-whose-own-machine-went-first),
and on one of the keys folder's, which needs a real disk and now gets one.

The second had the machine to itself, and took 980 s. `TestARealRollInTwoLanguagesWithProxies` failed under the detector: after three quick choices of columns, a press on the import page did nothing.
Each choice redrew the findings, so we infer that the button was replaced as it was pressed. Only the last choice now redraws them. The test is unchanged.

In the third, three tests of the ledger failed under the detector. Two made a hundred dense polls each at the same time, and their lone replicas lost the lead. The other's replica was too slow to stop.
We infer want of processors: the package ran eight networks on four. It now has eight, and the tests of dense polls run alone. No check or limit has changed.

## A replica that was never let through its gate

One run of the ledger's package in three had not ended after 560 s, in `TestAWipedReplicaCopiesALogOfSeveralEras`. We expected starvation, or a deadlock in the product. Twelve runs under the detector, six at once on four cores, all passed.

The test had a loop with no bound. It registered twelve operators, stopped a replica to see whether its log was compacted, and started it again. The other three need not wait for that replica.
So on a **quick** machine a round took 50 to 100 ms, and the replica was stopped before it was through its gate, each time. Meanwhile the state grew, and the savepoints that it needed came ever further apart.

| Without the detector, three or four copies on four cores | Runs | Rounds until it had compacted |
|---|--:|---|
| As it was, cut off at 14 rounds | 20 | 1 to 10 in eleven. Nine were cut off; in three of the four that we read, the replica had applied nothing since the first round |
| It waits until the replica is open, has a snapshot and has caught up | 12 | 1 or 2 |

The product was not at fault. The package's other loops were read for the same, and one more has a bound now.

## Deletions that piled up

We then ran the whole package twice at once under the detector, on four crowded cores, and wrote the goroutines down whenever a replica took 1.5 s to stop. No test failed in the 7 minutes that we allowed, in which 85 and 108 passed.
Two stops took so long, and none over 2 s. Neither was stuck. So "stopped without closing the database" was not reproduced, and we still take it for starvation.

But both runs were still in `TestAReplicaFetchesOnlyTheHistoryThatItLacks` after five minutes, with its replicas inside Pebble's fragmenter. That was the product's fault. Each compaction deleted the log **from entry 0,** so the deletions overlapped.
Until a flush Pebble cuts them all against each other, again after each new one. The test compacts by the clock, so the slower it ran, the more there were. A compaction now deletes only what is new.

| | Before | After |
|---|--:|--:|
| Memory for one read after 800 compactions | 10.3 MB | 0.16 MB |
| That test's CPU under the detector, two of each at once on two cores | 78 and 79 s | 75 s, and a failure |

With default settings compactions are far apart, and this gains nothing.

The failure was the test's own. It wants a savepoint every 50 ms, and a draft is given up at the next. On half a core the peers had none signed for 40 s, so they kept their logs, and the replica had no need of snapshots.
A wait for any later snapshot was not enough: one run in four then had too little history to be cut short three times. It now waits for one that has all that it missed. On half a core it then passed 8 times of 8, and that wait took up to 112 s of the 300 allowed.
Spacing such savepoints out in the product was weighed. Real ones are at least 30 s apart, so it would have served only this test.

## At the end of version 4

The target was five passes of five, each under 15 minutes on 32 cores. **It is missed.** These are the whole runs of the last two days, each on a clean clone.

| Commit | Beside other work | Seconds | Outcome |
|---|---|--:|---|
| Three before 288f64f1 | one of them | 892 and more | failed, each on other tests |
| 288f64f1 | no | 817; on another machine 1,023 | passed |
| a1514e35 | yes, at a load of up to 365 | 1,512 | failed two tests that lagged behind that day's features, and none by chance |
| 06eb35a1 | no | 1,186 | passed |
| 6b88b4ec | no | 1,057 | passed |

At 06eb35a1 the cores were full for 17 minutes. Then `net/casting`, which began late, ran alone under the detector for over two, so it now starts with the longest.
The rest is work, and no longer waiting: `organiser` took 675 s, the browser's tests 565, and `protocol/rules` and `net/client` about 490 each.

## A nearly full disk

ea7a0e2a passed on a clean clone, and then failed two tests on the same machine. One was [a race in the boxes](bugs/spare-checked-after-a-hang-up.md).
In the other, the build cache had left under 15% of the disk free, so the boxes rightly took no ballots of version 2. Boxes on simulated time now see an empty disk, unless the test gives them another.
Tests of real processes still need a fifth of the disk free.

## `TestPresence`, once more

It failed under the race detector at f5e4a179, in a run that took it 71 s: an operator that spoke only to replica 2 was marked away. Alone under the detector, six at a time on two cores, it then passed 72 times of 72.
So the failure was **not reproduced**. We take it that the other networks in its process held that replica up for four seconds, and it now runs alone, with the same times and assertions. A replica that is rarely slow to open after an outage would look the same.

In the next run `TestTheLargestLastingDealingFitsBesideItsKeyPart` failed in the same package and lane. Its replicas could not even answer new connections in time, and it was told to ask again with new words. It now runs alone too.
Both point to one cause that is **not mended**: under the detector this package's networks race the real clock side by side. They belong on simulated time.
