# Fault tests that were changed after they failed

When a fault test fails, the system is what gets fixed. If the test itself is wrong, its replacement must be as strict,
and somebody who did not write the change checks that. These are the checks. Where a change was made before the test's first
commit, there was only its author's account and the present test to judge by; those are marked \*.

| Test, and the change | Was the test wrong? | As strict? |
|---|---|---|
| `ledger.TestReplacingAReplicaAtANewAddress`: the third replacement gets `--ledgers` | Yes. A blank replica at a new address, with every address in the genesis dead, has nothing to go by, and nobody knows where it is. | Yes. The first two still get no help. |
| `core.TestFailover`\*: the hang-up comes after the messages in flight | Yes. In `peer.serveStream` both go through one queue, in that order. | Yes. The hang-up now comes as late as any message can, and the limits count from the kill. The random schedules still send hang-ups at any time. |
| `core.TestSimulation`: 10 s of faults, not 8 | Not wrong, and no check of the replica had failed. Its floor of one snapshot a schedule guards the workload. With the gate's third poll, the same seeds gave 988 snapshots for 1,110, and 8% fewer commands: that poll costs some time. | Yes. The floors and seeds are the same, and each schedule is the old one with 2 s more: 1,213 snapshots. Run again at 8 s, no schedule has a violation or a stall. |
| The simulation's judge\*: compares every index | Yes. It missed a command overwritten by an empty entry. | Stricter. |
| The poll-once script (another member stores the entry), and the weakenings that spare absent members | Yes. These failed by not catching a weakened gate. The copying of blobs was doing the missing part's job. | Stricter. The real gate must now keep its blobs in these scripts too. Each weakened gate is caught by a forked history or by two leaders, not by an accident. |
| The pause tests' fake connection\*: `Close` ends a blocked write | Yes. A real socket's does. | Yes. The bug that it found, a connection that was never closed, would still hang it. |
| `replica.TestDiskFailureStopsTheReplica`: fails `WriteAt` too; lets a call stay parked\* | Yes. Blobs had moved to `WriteAt`, and a parked call confirms nothing. | Yes. `ledger.TestAFailedFsyncStopsTheNodeAndConfirmsNothing` covers commands. |
| `client.TestClient/writes`: a stalled Transfer became a stalled Request | **No.** A transfer had come to take 30 s beside a stalled gateway. | **No: restored**, beside the new case. A transfer is now proved from the log. |
| `ballot.TestChallenge`: no `ErrBadSignature` case | Yes. A challenge no longer has a signature. | Yes. A bad credential, a bad proof and a ballot that could be cast took its place. |
| The vectors' transcripts | Yes. Only the ballot's digest and the two lines that follow from it changed, and a deleted function's lines went. | Yes. The recorded ballots and proofs are the same bytes. |
| Lab: a paused member does not excuse lost ballots | Yes. It had counted as a lost disk. | **Not in one case: tightened.** Any one member out of reach stopped the clock for all repairs. Now the clock runs whenever enough are in reach. |
| Lab: a combiner that published all the same was not struck | Yes. | Stricter: it only adds a way for a run to fail. |
| Lab: targets are chosen 0.1 s ahead | Yes. A leader "killed at the close" had already committed it. | Stricter. The strike is due when it was, and may be no later. |
| Lab: a kill is timed from its signal | Yes. The node answers nothing after that. | Yes. Of several nodes it takes the last signal, and the limit on lateness is the same. |
| Lab: a killed host's history may be cut short | Yes. A power cut leaves no last line. | **No: tightened.** One cut excused any number of histories, and a finished history hid any other of its name. Now each cut excuses one. |
| `replica.TestDeadlineFiresDespiteAWrongClock`, which failed once under load | **No.** Ledger time really could be ahead of every clock. | Unchanged. The replica is fixed; see bugs.md. |
| Lab on many machines: gateways get `--rate 0`, after `outages` had failed twice | Its set-up was. Each machine of voters has one address, so 48,000 voters shared one client's 200 requests a second. Loopback is exempt already, so a run on one machine never met the limit. | The workload, seed, faults and checker are the same, and the nodes get more of the load. The limit has tests of its own. |

## The check of the two tightenings (f57d5ed)

Made by somebody who wrote neither. Both are as strict as what they replaced, or stricter.

- **Lost ballots.** On 200,000 random fault logs the new count of disks lost at once was never higher than the old, and in
  8,721 it withdrew the excuse. It was never lower than the plain count of members wiped within 30 s of one another, so it
  does not blame a repair that had no time. As before, a fourth lost disk excuses every missing ballot of that poll, even a
  later one; only the `loss` trial looks at which.
- **Histories cut short.** Each logged power cut excuses one history of that host, where it excused any number.
- With any one of the three changed files put back as it was, the new test for it fails.

## The check of three later changes (6c61e81, 9252d81)

Made by somebody who wrote none of them, partly by breaking the product and seeing which cases noticed.

- **`make test` runs the lab's package [after the others](ci.md). Each check is as strict, but the load is lighter.** Only the Makefile
  changed, every package still runs, and four trials still run at once. But the trial was not wrong: promise 4 counts a member that is
  live for all of a short window as owing its answer. The failure was avoided and not mended, so `go test ./...` on two busy cores may
  still meet it. What was lost is a load that no test had asked for and that differed from run to run.
- **The audit's fixture poll is open for 10 s, not 6. As strict.** It is not a fault test, nothing is asserted of that time, and the cases
  about time count from the close. No case went, and nine came. On four cores it still passes at 6 s, so the four seconds hide no failure there.
  With share proofs ignored, five cases fail, of plain and of anchored shares. With anchors' proofs ignored, one does.
- **The browser's `TamperedResult` picks its blob by hash, not size. Stricter.** The test had become wrong: an anchored share's proof is under
  50,000 bytes, so it was spoiling the anchor. With share proofs ignored, `proof` fails, as it should. Two things it does not show. Its
  `anchor` case passes with anchors' proofs ignored, since the spoiled anchor no longer has the hash that the log names; and it spoils no
  plain share's proof. Both rest on the audit's cases above, which run the same verifier.

Two changes to the product were read as well, and no mistake was found. In 03350c6 each h is drawn from its own chain, the cache is keyed by
profile and network, and the job digest binds both into every proof. In `client.verifyAnchorsFrom`, an anchor counts only once its proof
holds, and only under its own hash; one that is skipped is fetched with its share, so a liar can cost time and nothing else.

## Verdicts that hung on chance

[ci.md](ci.md) says how these were found. They were [checked afterward](#the-second-check).

| Test, and the change | Was the test wrong? | As strict? |
|---|---|---|
| `dishonest-members`: in both polls with false pieces the rogues have the first voter's ballot counted in a batch of their own, signed by all five and one honest member, and the liars are the rogues with the lowest numbers | Yes. It demands that the audit met a false piece, and left that to the draw. A reader asks the three lowest signers, and a gateway takes six members in turn, so members 9 to 11 were never asked (0 of 25 requests in 8 runs). All three liars are there once in 165 draws, and fewer batches make it likelier. | Stricter. `lies > 0` stays, and the batch is a finding of its own. With three liars the audit must now rebuild a batch from the only three sound pieces. With five it now always meets a batch that is lost, and must call that unavailable and not fraud. |
| `dishonest-members`: the rogues overhear a ballot on its way to the gateway | Yes. They had waited to be asked to sign one. The lonely voter's single batch goes to members 1 to 6, and once in 462 draws none of those is a rogue; the script then waited until the run's end. Found by reading. | Yes. It is the same ballot, and the attacks on it are the same. |
| `drand.TestRealChain`: its daemons' ports come from `devnet.FreePorts` | Its set-up was. It asked the kernel for any free port and let go of it, three times for each daemon, two daemons at once. Of six such ports two were the same in 43 of 20,000 tries. Found by reading. | Yes. It is not a fault test, and nothing else changed. |
| `cli.TestDemo`, and `replica`'s clusters: their ports on 127.0.0.1 are under 16,000 | Their set-up was. On a machine that gives outgoing connections the ports from 16,384, one of those took an operator's port 28,424 before the operator had started. The replicas' ports, which went up to 20,000, were open to the same. | Yes. Only the numbers of the ports changed. |
| `secrecy`: the thief lists a member's keys a second time if a file has gone | Yes. It reads the folder of a running operator, whose epochs last 5 s, and once the operator erased a key that no job had pinned between the listing and the reading. | Yes. A pinned key that is missing still fails the trial, and the thefts are the same. |
| `ledger.TestCatchingUpFromASnapshot`: waits for all three replicas to open before it stops one | Yes. It restarts all three, and took one write as proof that they were back; but two are enough for that. Once, under the race detector, it stopped one of those two, and the third went on "waiting for replicas [3]", as docs/promises.md says that it must. | Yes. The replica misses the same 200 batches, and the checks are the same. `replica.TestBadDiskWaitsForTheOnlyCopy` covers the wait. |
| `ledger.TestReplacingAReplicaAtANewAddress`: the new address must be told by a replica that has a quorum; and `settle` asks every replica in each round | Yes. A client takes addresses only from such a replica. The test accepted the word of one that was between leaders, and then asked only the old address, for a minute. A replacement now often calls before the election is over. In 24 runs it hung exactly in the 4 in which the first word came without a quorum. | Stricter. The first wait asks for more, and `settle`'s condition is the same. |

## With the shorter gate (f2bce21)

These too were [checked afterward](#the-second-check).

| Test, and the change | Was the test wrong? | As strict? |
|---|---|---|
| `core`, the script `forgottenVoteThenVote`: the two rivals do not hear each other's pre-votes | Yes. One could refuse the other's and so have no rival. Before any change to the gate it missed the weakened one on 25 seeds of 300; afterward one of its own ten was such a seed. | Stricter: it misses on none of the 300. |
| `core.TestSimulation`: seven schedules in ten have handshakes | No, and it had not failed. The gate has a new input. | The seeds, faults and floors are the same, but the extra draws make each schedule another one. The scripts run the real gate both ways. |
| `deploy.TestRunbook`: the poll that straddles the total outage opens after the load has ended, for 10.5 s, and not before, for 22 s | Partly. The 22 s also had to cover the wait for the load's last polls, which have a minute to decrypt. That wait is 13 s at best, and was 19 s beside a stalling disk; the test then sent its last ballots after the close and failed on their rightful refusal. It failed so three times. | The outage and the last three ballots have at most 9 s, where they had up to 9.1 s. The load ends 1.5 s sooner after the replacement, and this one poll's key is no longer made under it. **It still depends on speed:** one of the three outages took 7.4 s, on two cores beside three other packages. |

## The second check

Of every test that changed after ab734c1, by somebody who wrote none of the changes. "Read" means that nothing was broken to see.

| Test | Was it wrong? | As strict? | How we know |
|---|---|---|---|
| `dishonest-members`, both changes | Yes | Stricter | Read, and run once: the audits met 15 and 45 false pieces. |
| `secrecy`; the ports of `TestRealChain`, `TestDemo` and `replica`'s clusters | Their set-up | Yes | Read. No assertion changed. |
| `TestCatchingUpFromASnapshot` | Yes | Yes | Read. It had asked three replicas for what docs/ledger.md says that they cannot do. |
| `TestReplacingAReplicaAtANewAddress`, `settle` | Yes | Yes | It fails if clients ignore new addresses. |
| `forgottenVoteThenVote` | Yes | Yes | Without the new line the weakened gate gets through on some seeds. With it, it is caught on all ten; on the one that logs its reason, by two leaders in a term. |
| `core.TestSimulation` | No | Yes | It was short of [three things](recovery-gate.md#a-review-of-the-shorter-gate), which it now has. |
| `TestRunbook` | Partly | Not quite: the load had lost its last 1.5 s, which were the only ones that began after the replacement | The load now goes on for 1.8 s after it. The one who added that has not had it checked. |
| `backlog.TestPacer` and `TestDrawsUnderWayTakeRoom…`: fewer jobs fit, and the wait is timed from when the window is full | No. They are not fault tests, and the window now begins at 800 slices | Yes | They fail if dealings already in, the distance, the least round trip, draws under way or a job's age is ignored. |
| `failover`'s tests sleep for `probeLife` at their ends | No. It only lets goroutines end | Yes | `TestPausedServerIsAvoidedUntilItReturns` is unchanged, and fails if a probe never ends. |
| `field`'s and `proof`'s tests follow new signatures | No | Yes | Read. `field.Point` equals the old table at every point of every size from 1,024 to 65,536, and the recorded polls are unchanged. |

One check was missing. A replica that called a resumed watch `synced` before its barrier passed the watches' tests.
`TestAResumedWatchIsNotSyncedWithoutAQuorum` now fails for that.

## The check of `TestRunbook` (473d94a, 1510b8b)

By somebody who wrote neither. Both versions were read, and each was run once on four quiet cores with its times logged. Both passed, with
61 polls. The three failures were not reproduced, so they rest on the author's account.

**The old test was wrong.** It gave the load's last polls a minute to decrypt, and then failed if they used more than about seven seconds of it,
by sending ballots to a poll that had rightly closed.

**The new one is as strict about the replacement and the outage.** No assertion or fault changed.

| | Old | New |
|---|---|---|
| Left for the outage and three ballots, measured | 8.92 s | 8.95 s |
| The load goes on after the replacement for | 1.5 s and one key's making | 1.8 s |
| From sending the third ballot to killing every replica | 12 s | 0.5 s, which is harder |

It is weaker in two small ways.

- A slow tally in the load's last polls used to come out of the outage's nine seconds, and now has its whole minute. That is the mistake
  that was mended. Nothing was promised of that time, and the test never limited it for the earlier polls.
- The straddling poll now gets its key and its first three ballots on an idle network, and is 1.5 s old at the outage, not 13. The load's last
  three or so polls still do the first after the replacement. No poll in this test now sits through other polls' closes and then through the outage.

As before, the outage itself comes under no load, and the test fails on a machine that needs over about 7.5 s for it. Here it took 1.1 and 1.5 s.

## The check of the lab's earlier copying (cb7df8d)

By somebody who did not write it, from reading it and from one run each of `storm` and `churn`. **The lab was wrong, and the rollback is as strict, or stricter.**
No workload, seed or limit changed. The copy that counts is still made while the replica is frozen, and no sooner than `age` ahead; only the passes before it
begin earlier. All five rollbacks of a replica came within 2 ms of their time.

The folder is still younger than it should be, and nothing checks its age. In `storm` it was 3.4 s old for an `age` of 4, where it had been 1.9. In `churn` the
first was 2.9 s old for an `age` of 5, and the others about 4.5. The replicas are also frozen in quick succession now, each for at most 0.14 s, which is logged as before.

## Tests of whole networks that raced the clock

A poll closes only by the clock, so a test that needs it closed must guess how long the key and the ballots take. The guesses were 5 to 20 s, of which a
quiet machine used 6 to 28%. We ran each package on one core's worth of time (the browser's on two), frozen for 2 s every 4 to 12 s, on a host that stole
30 to 45% of the processor. `TestRunbook`, `TestDemo`, `poll.txtar` and two documents' commands failed so. The rest were changed from reading.
No assertion, fault or number of ballots changed.

| Test | What was wrong | Why it is as strict |
|---|---|---|
| `client`, `audit`, `gateway.TestRefusalsAndResending`, `cli`'s scripts and documents, the browser's, `drand`: polls stay open 15 to 60 s | The key, the ballots and the anchors had to be done in a few seconds. | Nothing is asserted of that time. The waits in `client` that catch a hang end as long after the close as before, or 2 s sooner. |
| `operator`: polls stay open 30 s, or 50 to 60 s for anchors or many rounds of ballots, not 6 to 16 s | The same. | These have faults, but the time only has to hold what prepares them. What follows a fault is waited for with the same `patience`, decrypt windows and retention. More of the repairs and erasures that are meant for an open poll now meet one. |
| `TestClient/streams` has a simulated clock | A stall made the sound stream miss its keepalive and begin again, which counted as a second stream. | It wants exactly one watch at the sound gateway, over 15 s and at least three tries of the broken one. With both streams given both gateways, it failed five times in five. |
| `mistakes.txtar`, `failures.txtar`, `curl` in `api.md` | A refused connection had 200 ms to show, a completion 2 s, and a watch 3 s. | The same output is wanted. |
| `drand.TestRealChain` waits for the daemons to end | It only cancelled their context, so they could still make the round that must never come. | Stricter. |
| `deploy.TestRunbook` keeps its limits on a clock that stops while the machine does | It started polls at a fixed rate, and wanted their ballots in by fixed times, whatever the machine was given. On one core 40 or so polls failed, and a longer restart meant more polls to read back. | The pace, the 12 s and the 10.5 s are the same on a machine that keeps up. The test now checks each receipt against them, and the real close is twice as far off. So there are about 20 more polls to recover in the outage, and no ballot is hurried for being near its close. |

`TestRunbook`'s clock is the real one, except that it stops while the test's process gets no processor, or the disk stalls, for more than a tick of 50 ms.
It does not see work that is merely slower, so the outage can still overrun on such a machine. For a while it also left out what the host steals, which made the test
less strict and up to three times as long; that was [taken out again](#the-check-of-the-last-four-changes).

## The ledger's and the replica's tests on a slow machine

We read the tests of the packages that need no operators, and ran them as above, and under the race detector on 1.5 cores' worth. No workload, seed or
limit of a promise changed. "Broken" says what was done to the product to see that the new test still fails.

| Test | What was wrong | Why it is as strict |
|---|---|---|
| `replica.TestABurstEndsUpOnEveryReplica` | It called `Fatal` from a goroutine, and took a failed request for a missing copy. | Stricter: it looks on the peers' own disks the moment that each put returns, not after the whole burst. Nothing keeps a blob until all are checked, so repair cannot help. Broken: a put that does not wait. |
| `TestABurstOutlivesEveryDisk` | A put that timed out was dropped, so half of the burst might never come. It too counted a failed request as a lost copy. | All 60 must now be confirmed, and each is looked for on the disks, once. |
| `TestPowerLoss` | A peer that was out of reach for a moment made a blob "lost". | The blob must be on some disk at once. Only the reading through a peer is retried. |
| `TestLostQuorumIsNamedAndMarked` | A leader that was held up just after its peers stopped stamped one more entry, late, which split the outage in two. | The same second of slack, counted from when the leader takes the first write. Broken: a third of the outage marked. |
| The seven of `ledger`'s tests that close a poll | All that comes before the close had 8 or 16 s. | The poll has ten minutes, and then every replica's clock is put forward to 1.5 s before the close. The ledger still prepares for it, and closes by its own timer. |
| `TestAnchoredShares`, `TestCatchingUpFromASnapshot`, `TestReplacingAReplicaAtANewAddress`, the huge message | A call to one replica was not repeated after `Unavailable`. | It is repeated at that replica only, and the same answer is wanted. |
| The watches' tests, `TestHostileRequestsGetNamedAnswers` | A replica that stalls for 2 s rightly ends its watches, and after 5 s refuses reads. | A witness reads from the replica ten times a second. Only if it got no answer for a second is the watch resumed, or the same request sent again. Broken: watches ended for no reason; a handler that panics once. |
| `TestWatchDetailAndTotal` | The same. | A resumed watch begins with whole records, so then the first step is done again with a new poll. |
| `TestPresence` | Heartbeats began only once all four had registered, and four seconds could also pass between a heartbeat and the look at it. A replica that the machine holds up truly hears nobody. | The silent operator must have exactly three changes. The others must have none, unless the witness saw their replica answer nothing for 2.6 s, the test's own outage apart. Broken: news of heartbeats ignored. |
| `TestBadEnvelopesAndAccounts` | The stranger's heartbeat, good for 15 s, was signed before 21 other writes were sent. | It is signed when it is sent. |
| `TestWithoutAQuorum`, `settle` | A status had one second to come. | The same status is wanted, and `settle` still gives up after a minute. |

**Two failures were the product's** ([bugs.md](bugs.md)). These are the two burst tests, `TestSizeLimits` and `TestPausedReplicaHoldsUpNothingAndCatchesUp`,
side by side under the race detector on 0.3 of a core, frozen for 2 s every 4 to 12 s. Each line is two runs of the four.

| | Passed, of 8 |
|---|---|
| the mended tests alone | 0 |
| and puts wait for slow peers | 2 |
| and a replica's own pauses are not its peers' silence | 8 |

What still needs some speed: each wait for an event ends after a minute or two; `TestPresence` needs 4 s with no stall of 3 s, twice;
`TestUnwantedBlobsAreCollected` would count a reference twice after a stall of 10 s; and `procpace` needs 5 s in which its process is never kept waiting for 25 ms.
On half a core under the race detector, with eight of `ledger`'s tests at once, `TestAResumedWatchWaitsForAStartingLedger` failed in the one run: its
replicas could not connect within the 3 s that a session has for that, and stayed at the gate for a minute. That limit is the product's, and [has since been eased](coming-back.md#slow-handshakes).

## A check of the last two sections

Somebody who wrote none of these changes read them, and broke the product on purpose. The old tests were wrong: they failed a right product on a slow machine.
Three checks had become less strict about behaviour, and are mended. None of the mending depends on speed.

| What was broken, or changed | Old | New | Mended |
|---|---|---|---|
| The ledger closes polls 30 s early. | failed | **passed**, since the clock skips those seconds | fails: each close's stamp is checked |
| A replica ends every watch after 5 s. | failed | **passed**, since no watch lasted that long | fails: one is held for 8 s |
| Replicas report their caches of the log and of small blobs, which the soak's gauge then subtracted. | counted them | **could not see the very rise that had failed it** | counts them again |

Those two caches are bounded (32 and 96 MiB), and fairly reported: the log's is 120 bytes an entry too high for small entries, and within 4% from 3 to 9 KB.
The four soaks in [lab.md](version-1-performance.md#the-soaks) that were read both ways are within the limit on a replica's heap with them counted.

| Test | Verdict |
|---|---|
| `replica`'s bursts, `TestPowerLoss`, `TestLostQuorumIsNamedAndMarked` | As strict, and the bursts stricter. One fails if a put does not wait for a peer, and the other if a blank replica copies no blobs. |
| `replica/core` | The simulation is unchanged, and one limit is a round trip tighter. It also passed 4,000 schedules that it had not seen. |
| `operator` | As strict: only the time before the close is longer, and anchors are still due halfway to it. |
| `ledger`'s hour before a member is away | As strict. No test asserted the 30 s, and `TestPresence` sets its own. |
| `TestPresence`, the watches' tests, `TestHostileRequestsGetNamedAnswers` | As strict, but for one thing: the witness cannot tell why a replica was silent. A stall of the product's own making is excused too, if it does not come again. `TestPresence` fails if news of heartbeats is ignored. |
| `deploy.TestRunbook` | As strict about what happens: no poll fails, and every ballot is counted and audited. **It was less strict about time where the host steals**, until bef39fc, since its clock then also discounted time in which the product only waits. With a second that took 2.4, blank replicas that slept for 10 s at their start passed, which the old test could not have allowed. With 25 s it failed, by 0.6 s. Its ballots also no longer come near a close; the lab's workloads cover that. |
| `.ci/run` | No check is dropped, and no test skipped. Fewer packages at once load each other less. On four cores the race detector sees fewer interleavings than on many, but judges each by the same rule, and its option only changes how it clears its own memory. |

## The check of the last four changes

By somebody who wrote none of them, on quiet virtual machines. Each case was run once.

**The soak's gauge (deb3845) was wrong, and the new one is as strict, but for memory that only a `sync.Pool` holds.** A process with the nodes' own admin endpoints leaked 4 MiB, and each gauge
took the least of eight readings before and after. Each case was run idle, and while making garbage. The limits and the test of the floors are unchanged.

| | Old gauge | New |
|---|---|---|
| The heap before the leak | 1.7 to 2.5 MB, most of it the gauge's own | 0.46 to 0.50 MB |
| Rise with no leak, as a share of 4 MiB | under 1% | 0.3% |
| Small slices, one large one, a linked list, a map, timers, sleeping goroutines | 100 to 105% | 100 to 104% |
| A buffer that is taken from a pool and put back ten times a second | 21% and 81% | **under 1%** |

The gauge's two collections empty a pool, so a pooled buffer that grew for ever would now be missed, where it was partly seen. We read the product's pools, and
none appends to what a buffer already holds: each is of a fixed size, or grows only to fit a message or a proof. Scratch that an operator *keeps* is still counted.

**`TestRunbook`'s clock (bef39fc) fails the 10 s sleep, as the test at d867c22 does, unless the machine stands still meanwhile.** The version before it was too loose, as the last section found. Blank replicas were made to sleep at their start:

| Machine | Sleep | The test at d867c22 | Now |
|---|---|---|---|
| quiet | none | not run | passes, 6.6 s to spare |
| quiet | 6 s | passes | passes, 0.25 s to spare |
| quiet | 8 s; 10 s | fails; fails | fails by 0.7 s; by 2.1 s |
| two cores, shared with four busy loops | 10 s | fails | fails by 3.05 s |
| stopped for 30 ms in every 50, like a host that steals | 10 s | not run | fails by 2.85 s |
| stopped for 4 s in every 8 | 10 s | fails | **passes**, 0.3 s to spare |

With no sleep it passed on all four machines, and only on the last did its clock lose time. There the sleep runs on while the clock stands, which no clock that excuses a standstill can avoid.
Its clock also stands for a disk that the product itself has stalled. Neither stopping failed the test at d867c22 with no sleep, so that it was wrong rests on the runs [above](#tests-of-whole-networks-that-raced-the-clock).
These hosts stole nothing, so real steal was not tried.

**The ledger's two tests (4f17603) had been too loose, and are stricter.** `TestWatchDetailAndTotal` passes with the product as it is. With polls that close 1 s early, or watches that end after 5 s,
it passed before that commit and fails after it.

**The gauge's caches (4728dc6): it had been too loose, and is as strict as at d867c22.** By reading: it subtracts two metrics by name, which are the only two that the old pattern matched at d867c22.

## The runbook's limits, in idle time

`.ci/run` failed because `TestRunbook`'s total outage, with the three ballots after it, took 0.55 s more than its nine. [The product was slow, and was mended](blobs.md#copying-to-a-blank-replica);
the unchanged test then passed under the load that had failed it six times of six. But it passed with only 1 to 2 s to spare. And with four whole test suites on 16 cores, where one replica took 13 s to read
its folder, one run of four overran the 12 s that a poll's ballots had during the restarts. Neither time is promised anywhere, and both limits asserted the machine's speed.

What they caught in the product was waiting: a timeout, a back-off or a sleep. So the test now limits that. It looks at every node's threads
each 50 ms, and counts the time in which no node has been running, runnable or waiting for the disk three times in a row.

| From a poll's request to its last receipt | Was | Is |
|---|---|---|
| during the restarts | 12 s; the poll closes after 24 | 10 s of idleness; it closes after 30 |
| across the outage | 10.5 s; 21 | 8 s of idleness; 60 |

The lost disks are renamed and not deleted, since the test's own deleting would count as idleness. The faults, the pace and all that is asserted of the results are unchanged.

Two first tries were wrong. Counting only the ticks at which no thread at all was runnable gave 0 s on a crowded machine, where heartbeats alone keep a replica
busy at one tick in three, so that check could not fail (it was never committed). And we first changed only the outage's limit (c840f70), taking the 12 s to be safe.

### The check of that

Somebody who wrote neither test broke a copy of the product, and ran both against it, once each, on two cores. **The new test catches all the waiting that the old one did.
At first it missed a busy loop, and now (d96e1fb) it also limits a replica's processor time in the outage to 6 s.**

| The product | The test at 27cf2e0 | In idle time |
|---|---|---|
| unbroken | passes, 6.45 s to spare | passes, 4.35 s to spare |
| blank replicas sleep for 6 s | passes, 0.45 s to spare | fails by 0.4 s |
| for 8 s | fails by 0.6 s | fails by 1.8 s |
| for 10 s, with four busy loops beside the test | not run | fails by 3.8 s |
| the ledger refuses ballots for 11 s during the restarts; for 14 s | fails; fails | fails; fails |
| blank replicas spin for 10 s | fails by 2.1 s | **passed**; at d96e1fb it fails, with 7.6 s of processor time |
| for 5 s | not run | passes at d96e1fb, with 4.1 s |
| unbroken, with eight busy loops beside the test | passes, 1.85 s to spare | passes at d96e1fb, 6.4 s to spare |

The last row shows that the old limit shrank with the machine, and the new one does not. The old test did not fail there, so that it was wrong rests on that trend and on the runs above.
The new one is still looser in three ways: a spin on a crowded machine gets less processor time, a spin during the restarts or in another kind of node is not limited, and on a crowded machine less waiting is counted as idle.
The runs at d96e1fb and the last row were on a busy workstation, and the rest on a quiet virtual machine.

## Three tests that changed with the product

Somebody who wrote none of them compared each with what it replaced.

- **`TestOnlyABusyGatewaySpacesItsBatches`** went with [the rule that it tested](owed-receipts.md#a-ballot-that-waited). Its two cases that still hold, a busy lane and a slow committee, are in
  `TestBatchesAreSpacedUnlessHurryingHelps`, which had lacked the second.
- **`testACopySaysWhetherTheFirstGatewayIsAlive`** asserts the same requests in its two old cases. It now also checks which are still held, and has a third case.
- **`TestOldWriteAheadLogsAreDeleted`** allowed one spare log for a while, and is back as it was.

## When members began to dial out

These have [been checked](check-of-version-2.md#1-tests-that-changed).

| Test | Change, and why |
|---|---|
| `TestAddressIsUpdated` | Removed: operators have no address. `members.TestTheLatestStreamIsUsed` and `stream.TestADeadStreamIsReplacedNearAClose` have a member that moves |
| `TestCertify` | It poses as a gateway. An operator outside the committee is now required to have no stream, where it was required to refuse. A cancelled poll's batch gets `NotFound`, or finds the stream closed, where it got `TooLate` |
| the trial `flood` | The siege of the members' ports has nothing to connect to. In its place 4,500 connections are held to the gateway's port for members. `TestAPollsOwnGateway` floods a member from a hostile gateway |
| the trials `dishonest-members` and `dishonest-gateway` | Each has one more gateway, which is killed for its key: members take batches from nobody else |
| the trial `repair` | It looks for repaired pieces in a copy of the folder, where it asked the member. The audit that follows still reads them from the members |
| `TestEveryDamageToADataFolderIsMended` | Its first version wiped a second replica of three before the first had caught up, and the ledger rightly stayed shut. It now waits for that |

## Limits on time that moved to the simulation

These have [been checked](check-of-version-2.md#1-tests-that-changed). The new limits are in `internal/lab/sim/limits_test.go`, as seconds plus round trips. They are given here
at 0 ms, as the old ones ran, and they count all time, where the old ones counted only idle time or excused stalls.

| Test of real processes | Old limit, or excuse | It now asserts | New limit, in the simulation |
|---|---|---|---|
| `deploy.TestRunbook`, the rolling restart | 10 idle seconds from a request to its last receipt, of which 2.5 s were the voters' pauses | every ballot counted, and the audits | `TestLimitsInARollingRestart`: a key in 0.4 s, any receipt in 0.5 s, the tally in 0.4 s |
| `deploy.TestRunbook`, the total outage | 8 idle seconds, less the same 2.5 s | the same | `TestLimitsAfterATotalOutage`: any receipt 0.3 s, and the tally 0.8 s, after the last replica's return |
| `ledger`'s five tests of watches | a stream might end as `Unavailable` only after a stall of 1 s, whatever its cause | the reader resumes, as a client does, and gets the right news. One stream must still last 8 s unbroken, which a resumed one used to get round | `TestLimitsWithNobodyInLine`, `TestLimitsInASurge`: with no fault, no call and no watch ends as `Unavailable` |
| `ledger.TestHostileRequestsGetNamedAnswers` | a call was repeated, for up to a minute, only after a stall | it is repeated for up to a minute. A request that always makes its handler fail still fails the test | the same |
| `ledger.TestPresence` | an operator that spoke might be marked away after a stall of 2.6 s | it never is | none: presence is not simulated, so this test is simply stricter |

What a reviewer should weigh:

- The simulation has its own drivers. A needless sleep in a real driver, or a stream that the real hub ends for no reason now and then, no longer fails any of these tests. The lab's workloads still time real processes.
- The runbook's replacement of a replica at a new address has no counterpart, since the simulation has no addresses.
- `TestRunbook` keeps its limit on the processor time of a recovering replica, and the clock that paces it. Neither is a limit on speed.
- The limits were set once, from the first figures. One guess, 0.78 s for a quiet tally at 80 ms, met 0.784 s and became the target of 0.8 s. Nine others were tightened.

## Changes to the checker, after the simulation failed by it

| Change | Why the test was wrong | What is still demanded |
|---|---|---|
| A gateway may say `TooLate` of a ballot that it had in line, if its process ended between that try and the answer | the line died with the process, and the next sees only a ballot sent after the close | the voter's own verdict must be `NotCounted`. A pause or an earlier restart excuses nothing (two new cases). A gateway that did not restart was mended instead |
| A poll may blame its members for a window in which a network's *only* replica was cut off | that replica sees exactly what it would if everybody else were cut off, and then it must blame them | everything, with two replicas or more, and for a lone one that is dead or paused |
| The simulation logs a replica as restarting again, if a fault strikes the ledger while it is at the gate and under 1 s after some replica returned | the checker opens the gate in no time, and it takes some round trips. One replica of three was back for 115 ms, at 80 ms, when a second died | the checker itself is unchanged. A gate that takes over 1 s is not excused |

## A later version's pieces

`piecestore.TestARecordOfALaterVersionIsLeftAlone` wanted a file refused if its last record began `QGP2`. Two flipped bits give just that, and such a member never mended the file.
The two demands cannot both be met inside one file, so a later format must take another name. `TestAFileOfALaterVersionIsLeftAlone` checks that, and the test of damage now also hits the last record.
`holds.TestAStarvedReplicaWaitsLonger` pins a constant, and followed it: a starved replica now waits 4.5 s, not 6, because the promises allow 6 s in all.

## Replacing a pass

`rolls.txtar` wanted a replaced pass to have the old voter number. Replacing now revokes that number, so the script wants a new one with the same weight and group,
and adds that the old pass is refused, and that one which has voted is not replaced. Later numbers in the script moved up by one.

## One controller of load

The tests of the door, the gate, the line, the lobby and the gateway's limiter went with [their code](limits.md). These are in package `limit`.

| Was | Is | The difference |
|---|---|---|
| `TestStalledCallersLeaveRoom` | `TestStalledBodiesLeaveRoom` | over real HTTP/1.1 and HTTP/2, with 80 stalls from each address where there were 400, in a fifth of the room; it adds that all end by their deadlines |
| `TestBurstBeyondTheBudgetTakesTurns` | `TestABurstFarBeyondTheBudgetDrains` | **weaker**: none could be refused, since bodies waited by their declared length. Now some are, and the burst must drain in twice the least number of rounds |
| the door's six | `TestAllowancesTakeTurnsAndSoDoTheirCallers`, `TestAQueueSeesTheProcessesOwnCrowd`, `TestARequestThatWaitsAtAStoppingServerIsToldUnavailable` | a turn is one request, not 256. The queue's bound is its callers' memory. |
| `members.TestAFloodEvictsItself` | `TestAFloodOfConnectionsEvictsItself` | none |
| `gateway.TestLimiter` | `TestWhoIsOneCaller`, the two of rates, `gateway.TestOnlyTheProxysEntryNamesAClient` | loopback is no longer free |
| `rpc.TestGivenRequestsArriveWhole` | the same | its flood is 5,000 nested entries, which used to pass, and not 1,025 empty hashes, which are now charged for and refused by the handler |

`TestPages/Revoked` revoked a pass, then filled in the form and cast. A revoked link no longer shows the form, so it now revokes just before the cast, wants the same refusal, and wants it again at the next opening.

## On two cores

On a machine of two cores, beside three other trials, `upgrade` failed as "the run does not count": the lab sent 943 of 1,277 ballots over 5 s late, so two polls
had too few. No promise was broken and no owed ballot lost. `TestTrials` now runs it by itself, as it does the soak. Its workload, seed and limits are the same.

`threshold` passed there once and failed once: its poll failed rightly, but no member had dealt within the window of two seconds, where the trial wants five. We made it run alone, and it passed.
A reviewer found that less strict, since the load might be showing a stalled watch or scheduler and not only a want of CPU. So it went back as it was, until [the cause](ci.md#the-threshold-trial) was found.

The ledger's `unchangedBy` compared two checkpoints as text, which since cosigning includes whichever replicas have signed. `TestBadDealings` failed on it once, with every job unchanged.
It now compares the trees' sizes and roots, and says what changed. We infer the cause; that run did not print the two checkpoints.
The same reviewer found that as strict, and found that each of the three tests which [the check](check-of-version-2.md) restored can fail.

## Chance failures of version 2

| Test | Why it was wrong | Now |
|---|---|---|
| the trial `threshold` in `TestTrials` | It asserted [the speed of a crowded machine](ci.md#the-threshold-trial) | It runs twice: unchanged but alone, and beside the same three trials with windows of 6 s. That misses only a delay of 2 to 6 s that needs a crowded machine |
| `expectBallots`, in the operator's tests | It found "25 of 24 ballots". A slow voter's copy had been certified by a second gateway, and logged as skipped, which is right | It fetches and checks every ballot as before, and the sum leaves out the skipped |

## Overload, and a log that is held

| Test | Why it changed | Now |
|---|---|---|
| `TestOnlyABallotThatIsInLineIsCopied` | It wanted an original after a first gateway that hung, which [had ballots certified twice](overload-at-the-close.md) | As `TestOnlyABallotThatMayBeInLineIsCopied` it wants a copy there, and still an original after one that refused or broke |
| The replica's `TestSimulation` | Once the log was held for a peer that is catching up, 1,000 schedules took 886 snapshots, not 1,346, and failed as "exercised too little". We could pass it by holding the log only for 0.7 s after a peer's last progress, but that would have been tuning the product to a test | Every schedule is played as before, and again with a log that is 16 times shorter. The snapshots of the second playing, 1,814, must meet the same limit |
| The act `snapshot` of `dishonest-replica` | For the same reason it could not be staged: its victim no longer fell out of the log | It logs 19 MB of rubbish, not 5. What it demands is the same |

## Late ballots

| Test | Before | Now |
|---|---|---|
| `line.TestLateBallotsLeaveHalfTheLine`, now `TestLateBallotsTakeAQuarterOfTheLine` | late ballots have 8 of 16 places | 4 of 16, since [the bound](breaking-the-limits.md#a-second-reading) was lowered. The same voters must then get places |

## The organiser's tools

`client.TestFromRequestToResult` asked three kinds of question, since the Go client could not give ties, labels, "no answer" or a variance. It now asks all seven in the same poll, and compares every figure.
`Means` became `Values`, with the same means. The CLI's scripts `invite`, `mistakes` and `rolls` gained lines and lost none.

## A stranger who was refused for the wrong reason

`ledger.TestAStrangerAtAnOperatorsAddressTakesNothingFromIt` failed once on a crowded machine. It took any `Overloaded` to mean that the strangers' memory was full, but since watches
are charged for their ids it was their rate that had run out, and that comes back. It now opens watches slowly enough to fill the memory, and wants a refusal that names it both before and
after the operator's call. That call has one try, where it had a minute of them. With operators charged as strangers the new test fails. A first version that kept the minute did not.

`TestPages/Explore` once clicked a link just as the page redrew it, because a warning that the test had caused was going away. It now waits for it to go, which it did not check before.

The trial `upgrade` once blamed the old build for stopping, which is what it must do. The trial and the lab's watch for crashes both polled the process, and the watch came first.
The trial now claims that one end before it starts the process. If it does not come, or says the wrong thing, the trial fails as before, and any later crash is reported.

## A check of the last changes

Somebody who wrote none of them read these, and broke no product to try them.

| Change | Finding |
|---|---|
| the replica's `TestSimulation` | As strict. The same seeds are played and judged as before, and the second playing is judged too. Only the count of snapshots moved to it |
| `TestOnlyABallotThatMayBeInLineIsCopied` | As strict. It still wants exact counts, of five cases where there were three. The one that changed follows the new rule |
| the act `snapshot` | As strict. It still needs a forged snapshot to be sent and refused, and a true one installed. The reviewer had come to the same change by itself |
| the trial `threshold` | Alone it is the old trial, second for second. Beside other trials it is looser, as [its row](#chance-failures-of-version-2) says |
| `expectBallots` | As strict. A lost ballot, or one that is counted twice, still changes the sum |
| `TestLateBallotsTakeAQuarterOfTheLine` | As strict. It wants an exact count, which is the new bound, and the same voters get places |

## The check of the final build

Somebody who wrote none of them read these, and broke the product to try the first two.

| Change | Finding |
|---|---|
| `TestLateBallotsTakeAQuarterOfTheLine` | As strict: an exact count, of a tighter bound. It fails with the bound put back to a half, and so does the new test beside it |
| `TestAStrangerAtAnOperatorsAddressTakesNothingFromIt` | Stricter: one `Overloaded` for the operator fails it. It fails if operators are taken for strangers. It passes if they share the strangers' memory under their own keys, which is outside its claim |
| `TestPages/Explore` | Stricter. It gained a wait that can fail, and lost nothing |
| the trial `upgrade` | As strict. One crash of one replica is kept for the trial, which fails unless it comes and says why |
| `client.TestFromRequestToResult`, and the CLI's scripts | Stricter. Every old figure is still compared, and no line of a script went |
| the checker's sum, with Borda, ties and no answer | The same for the old kinds, by reading and by a second script's sums |

## Three tests of real processes that CI plays more loosely than version 2.0

Somebody who wrote none of them compared each with 0762436. None is as strict in CI, where the old limits failed on crowded cores. Each old limit is now held, as it was, by `make test-trials`.

| Test | Old limit | In CI | Held exactly by | In CI's simulation |
|---|---|---|---|---|
| `threshold` | five members do their part in 2 s, at the toy profile, alone | 6 s | `TestWholeTrials`. It had only the standard profile, and now has the old command too | `TestLimitsWithOneMemberTooFew` has the 2 s, but not the real drivers |
| `upgrade` | the edition begins before 45 s, at the toy profile | 90 s | the same. With no `--spare` the workload is the old one | `TestLimitsInARollingRestart` bounds keys, receipts and tallies, but no restart and no change of edition |
| `TestRunbook` | a poll every 0.6 s whatever became of the last, and no fault waits; a minute for a blank replica and for the poll across the outage; 6 s of processor time for each replica | the load and the faults wait for a network that is 3 s behind; five minutes; up to 9 s | **nothing did.** `TestRunbookAtFullPace` now has all of them, with the extra polls that `TestRunbook` has gained | the rolling restart, at a poll every 0.9 s, and with no replacement |

The three passed once each on three cores of a busy machine, the last with 109 polls and at most 1.05 s for a replica. No product was broken to try them.
`make test-trials` is not in CI, so a real driver that is slow by less than CI's limits shows only when somebody runs it.

In the same session `TestAudit` lost an excuse, and wants both verifiers to give one verdict on a record with a field left out. Its cases of zip files want a named verdict, where they wanted only a pass or not.

## A check of the fault tests that changed for edition 3

A fault test may be replaced only by one as strict, and somebody who did not write the change must check that. This is that check, made by a model, of the changes since 5340043a.

The diffs of the simulation's tests, judge and schedules, the checker, the outside check, the workloads and the ledger's reset and watch tests were read. Of the trials, only `race`, `orphan`, `threshold`, `upgrade` and the liar's two rows below were.
The rest were searched for changed limits, and otherwise judged by their authors' tables: [ledger](old-path-tests-ledger.md), [gateway](old-path-tests-gateway.md), [operator](old-path-tests-operator.md), [clients](old-path-tests-clients.md) and [adversary](old-path-tests-adversary.md).
No rule of the checker had changed, and no workload's seed or load.

### Verdicts

| Change | Verdict | Done |
|---|---|---|
| The seal's limit, with one voter, gained 60 ms | Needless: it takes 43 ms of the old 50 | restored |
| A tally past a silent leader gained 0.46 s and 3.5 round trips | Too much: it takes 1.30 s of the old 1.20, and at 80 ms meets the old limit | cut to 0.16 s and no round trips |
| The seal and tally in a surge, and the tally in a rolling restart, gained as much | Weaker, and the product needs it. At 80 ms they take 0.53, 1.55 and 2.52 s, of the old 0.50, 1.23 and 2.00. Only the lone voter's old limit had a test | the old limits are expected failures: `-run Version2sLimits` |
| So did the tally after a total outage | The same: 2.51 s of the old 2.40 | left, since those tests have its cause |
| A dead committee's window went from 3 to 5 s | Weaker. The reason given is true by the rules, but the dead go unnamed | 3 s is `TestBugADeadCommitteeIsExcusedByTheBoxesOnAFarNetwork` |
| The only gateway may be away for 1.5 s, where it was 10 | Weaker by design, and it loses voters, but it was no known issue | [it is one](bugs/every-gateway-out-at-the-close.md) |
| Runs of real nodes extend a close by at most 1 s | A new test, narrower than its reason | 3 s unless a gateway is struck. Seeds 1 to 70 passed with no cap at all |
| The judge let a sound gateway be called unreachable if any gateway had any fault | Too wide | only if one was cut off |
| Voters who leave once they are "in line" | The promise is gone | |
| The liar's censorship must warn, where it had to be cut short | Right: dropped beats end a run, and that is the warning | |
| The liar's `refusals` no longer herds the gateways | Right for a leader: it fails unless every lie was told, and adds a false "taken" and a lying box. A follower now tells only the box's lies. No longer is one ballot refused in every way with no honest replica in reach | left |
| The outside check deletes a floor before the reset after a liar | Right: the runbook has that step for keepers who know who lied. It records no lost disk, so nothing is excused | |
| The watch that resumes across a reset | Stricter: a real reset, and it must pass. It has one poll, and the old one many | |
| Split floors are joined with `--accept-loss` | The product changed: three floors of five, where Q is four, now make a loss. That claims less than before, but fails open polls unless the keepers delete the stray floor | |
| Four tests that refused an old floor file became `TestAnOldReportHidesNoLoss` | The harm is kept: the shortened log is never served. But the plan first says that it loses nothing, and the keepers learn better only when the replicas do not start | |
| `TestAGatewayClosesPollsByItsOwnClock` allows the clock a minute, where it had a second | Weaker, and in no table | restored |
| Voters whose ticket needs 8 s to reach a second gateway | Weaker by design: version 2 counted them, and now only W is promised | |
| With `-short`, one seed in thirteen | Right: CI's plain run takes all | |

### Changed in this check, and so still to be checked

- `ledger.TestARushThatTheLedgerCannotDrainBlamesNoMember` holds the clocks until each few shares are in. With eight copies on one core, 2 of 4 runs had staged a jam of under half the window; now 0 of 4 do. It fails (3 of 3) if jams are not noticed.
- The ledger's tests of dense polls hold the clocks until all are requested. Under the race detector some requests had come after their own close.
- The ledger's tests of rations make eight calls at once, and check which rate stopped them. One at a time, a starved test took 208 s.
- `TestAnOutageFromTheSealOnBlamesNoMember` demanded no total in a run whose outage ends 0.1 s before the deadline, and had begun to fail. It now demands none before the outage ends. Its verdict on blame is as it was.
- The story "a crowd, and one dead" expects 11 stubs for 9, [since the policy changed](bugs/review-of-the-seal-under-overload.md).

### Harms that lost their only test

No trial forges an anchor. `recordings`' `TestACarriedPollTakesNoForgedAnchor` now does, on real nodes after the upgrade. Shares on a false anchor are tested by the ledger's `TestAnchoredShares` and `TestOfRacingAnchorsOnlyTheRecordedOneCounts`.

These have none yet:

- a gateway's beats after the replicas have moved, or at round trips of 4 s;
- boxes on thin links, under overload;
- many tallies that compete after a rush, but for the heavy `TestBugARushOnFourCoresLosesPollsAndVoters`, which is expected to fail;
- bundles that are sent twice to a loaded ledger;
- a stale read of an old poll's notes;
- a ballot that comes before a wrong clock is set, or is evicted while it waits for its poll;
- a replica that lies about a list of old batches;
- a gateway that hides a version 2 poll's note of voters left in line, and a watch that invents an anchor.

**The cost of beats.** `TestBeatsAreCheapAndHoldAPollThroughTheLossOfALeader` allowed 60 other entries beside 40 beats, and now allows 70. Every other beat goes round the leader, so that a false leader cannot end a run, and each of those takes a round of its own.
It counted 64. That is a real cost of the mend, and the test's limits on the fault itself are unchanged.

**Read by a second person:** the held clocks of `TestARushThatTheLedgerCannotDrainBlamesNoMember`, and the liar's `split` and `copyLog`. Each changes only the staging, and keeps its window and assertions.
So were the outside check's third and fourth allowances in [its eighth run](outside-check-8.md). The third follows from SECURITY.md, and the fourth from the upgrade's steps.

**A change with the wrong code.** `TestEdition3` cast one, and wanted `BadSignature`. The module now refuses to make it. So the test wants that refusal, and casts a change that the pass has signed, which must still get `BadSignature`.

## The lab's checker against version 2.1's

Read by somebody who wrote none of it. Each tightening has a planted fault that passed before it, and is caught now.

| Change | Verdict |
|---|---|
| A wide poll is judged by a reader's counts | As strict. They must equal the acknowledged votes. That a poll is wide is the reader's word, but no wrong count can pass by it |
| `withheld.go` | Stricter: it is new, and follows docs/disclosure.md step by step |
| Receipts for each voter and turn; `changes.go` | As strict for first ballots. **Looser in one thing, tightened:** a lab that sent its changes late still had a fair run |
| `moves.go`; draws and keys end at the first close | Stricter. No fault excuses a move. Without moves nothing differs |
| `forgone` | **Looser than it need be, tightened.** Any charter in the log excused not paying a keeper. Now no more may go unpaid than the run replaced. Which keeper it was is [now checked](#the-tightening); the newcomer's pay is not |
| The gate opens at exactly half | Stricter. The ledger is taken to have a quorum sooner, and so owes more |
| The seal waits up to 15 s if every gateway was out | **Looser than 2.1's checker and than the design's close + W.** It follows [a change of the rule](bugs/every-gateway-out-at-the-close.md), which docs/promises.md states. It puts off when too few ballots must fail a poll and, if the seal is that late, when members begin to owe. It excuses no lost voter. **Tightened:** pauses of 0.1 s earned it too, even in turn, with some gateway always up. A pause or cut of up to a second now earns nothing. Restarts and longer pauses in turn still do |
| Voters keep their tickets when they cast again | Easier on the network, and right. The command, the Go client and the page all keep theirs, and the promise is to a voter with a ticket. The same ballots are owed |
| The 21 given workloads | Equal to their masters, key for key |

## Tests that changed between e00eb388 and 7af79feb

By the same reader. Changes that only add cases, or follow a rename or a move, are not listed.

| Test, and the change | Verdict |
|---|---|
| The two `SealedTogether` tests play version 3 | **Looser.** The same processors now have several times as long, so they did not fall short. Capacities of 0.8 and 0.4 miss no poll, and 0.35 misses all 300. The old demand is [an open bug's test](bugs/shares-put-off-without-an-overload.md) again, and the one that passes is renamed |
| `TestAGatewayThatHasShutItsDoorClearsNoPoll`: 15 s for 3 | **Looser than the new rule, tightened** to 10 s. Its gateway is back at 6 s, and the seal came at 9.4 |
| `TestALoneReplicaSealsWithNoGatewayLeft`; "all dead" in `TestWhenAPollIsSealed` | Looser by just the new rule. The second is exact |
| `TestTheOnlyGatewayHasTimeToComeBackForItsVoters` | Stricter: it is the bug's test. It no longer asks for a warning after a long absence, which `TestWhenAPollIsSealed` does |
| "A crowd, and one dead": 38 stubs for 11 | **Looser:** a real cost of [a mend](bugs/review-of-the-seal-under-overload.md). The count is exact, and the receipt comes when it did |
| The tests of putting shares off, of word of an overload, and of turns to anchor are deleted; the seat's scenarios follow | They pinned rules that are gone |
| `TestBugASpareThatIsLive…` takes member t + 3 | As strict. Member t + 1 would now pass without waiting |
| `TestASlowUploadGoesToEveryServerAtOnce` | Stricter in its limit, one copy for three. Its servers now report progress, which is the mend. Nothing bounds the copies to servers that report none |
| The reminder that is cut short is killed | Stricter: it can tidy nothing up |
| `TestEdition3`'s forged change | Stricter. The forgery is one that a registrar could make |
| The liars answer pings and repeat fences | As strict. They are stronger liars, and the assertions are the same |
| `director.campaign` clears `decidedBy` | Stricter. It takes a guard away from the replicas, and a script that misses its case no longer counts as a catch |
| `TestBugRestartsWithGoodDisksStopTheLedger` lost three cases | As strict. They pass as they were written. `TestOneMoreRestartsWhileAllThatMayBeAreDown` has those sizes, with 2 s for a minute, though the others fail earlier there |
| The simulation hides its moves from the checker | As strict as it was: it judged by the last close before too. So only the lab's runs apply `moves.go` |
| The simulation's clock survey and beats | They follow the product. No judge changed |
| `TestAJobsLife` | As strict. Of the new `bundles_before` it asks only that it is not zero |
| The loss that only a copy's keepers can sign | As strict. The old signatures must now be refused, and with one more the replicas must serve |
| The receipt that past keepers forge | The test is stricter. **The harm is only half mended:** old replica keys can still forge one in a true era. `receipt check` passes it with a note, as SECURITY.md allows |
| `TestBugVoteTakesAStandingRollForAPoll` became `TestOneLinkVotesInEachPollOfAStandingRoll` | Stricter |
| The hung leader, the jammed leader, restarted gateways, the new watch, shares behind dealings, a member live for 5 s | As strict: the same bodies, no longer expected to fail |
| `TestEachMemberVotesOnce` went with its example | As strict where there is a browser: sign-in's test demands the same link each time, and none for a stranger |
| Gathered writes, the pacer, the backlog | Not fault tests. They follow new mechanisms. The first has bounds where it had exact sizes |

**New skips.** Sign-in's browser tests need `oidc-provider`, the mail tests `exim4`, and the module's fuzzing `node`. Under `CI=true` each lack is a failure.
The ledger's new tests of many polls are heavy. `make quick` leaves out the new tests of dropped history, which are also smaller under `-short`. No older test gained a skip.

### From there to 8e350d3f, and the outside check

These were read and not run. Of the outside check's new files, only what older rules call was read.

| Change | Verdict |
|---|---|
| `TestARushOnFourCoresLosesNobody`, `TestAReplicaPassesTheGateOfAMajorityWithNoLeader` | As strict: the same bodies, no longer expected to fail. The new `TestBugACrushOnFourCoresLosesVoters` is heavy, and has never been run |
| The audit's lie "a reserved field" is deleted | That field is now the lock's key |
| The outside check's quorums, signers and pay go by the roster in force; the gate opens at half | As strict with no handover, and stricter at even sizes |
| `Gone`, and audits that are unavailable | Looser only after the retention, as designed |
| A handover excuses a request that was held up; a voter whom the roll lacked is owed nothing | They apply only to the new kinds of run |
| A refusal's signatures are counted in whichever era has most | **Looser than it need be,** after a handover: retired keys would pass. [Since tightened](#the-tightening) |
| Moves | Stricter on those that are logged. **Looser on refusals:** a move that the rules forbid may get any reason, where only `TooLate` or `Expired` passed. [Since tightened](#the-tightening) |

## The outside check from e00eb388 to 589515fb, and five commits

By somebody who wrote none of it. Every changed line of the outside check was read, but not its saved histories. No test of these was run. [The next section](#the-tightening) says what has since been done about each.

| Change | Verdict |
|---|---|
| The older kinds of run | Their faults, seeds and time limits are the same. Stricter in the gate, saved receipts and `bundles_before`. Looser in the reason for refusing a move, as above. The two long polls now vote by command too, which shifts their later draws, and retry a request that was truly stale |
| A handover's pause may be 2.7 s | A new limit, and stricter than P7's 6 s. **Looser than P54's "a second or two".** It times the log's growth, not receipts. If a member is down at the charter, only the longest stretch with a quorum counts, and P34's 6 s |
| A handover is an outage of 20 ms | **Looser about a handover.** The seal gets 2 s more, and the clocks of P5, P7 and P25 start again. A write may be held up from `submit` until 2.7 s after the charter. A voter lost with a ticket still fails the run, unless those 2 s leave them under 3 s of working network and reach the close + G |
| A poll's nodes are those of every roster that it had | **Looser than [its account](outside-check-9.md#is-the-checker-looser) and docs/blackbox.md say.** The driver kills each leaver after `finish`, and `keepersNodes` counts that as a fault of every poll that was open at the handover. If it comes before the seal, it excuses a cut-short poll and false blame of a gateway (P21). Before the deadline, it excuses `LedgerUnavailable` as the reason (P33). P4, P10 and P17 still apply. The planted lie about blame erases all faults, and so misses this. A node's faults should count only while it is seated |
| `Gone` after the retention | As strict without `-retention`. With it, looser by just the documented horizon, and 30 ms. But `Unavailable` is not recorded, so a node that never answers for an old receipt passes, if another says `Gone` |
| An audit may be `unavailable` after the retention | **Looser than it need be,** with `-retention` only. Any part may be missing, the time is that of the audit's end, and no audit need end within the retention. So the audits with boxes wiped show nothing of P30 for older polls. Fraud still fails |
| The saved receipt | Stricter. But the driver adds the present eras just before each check, so no file is checked as it was saved before a handover |
| b6a173e9: blinks, and unpaid keepers | Stricter. The one case that changed is kept, with a limit 0.5 s tighter |
| b6a173e9: changes sent late | Stricter for changes. **Looser for first ballots,** since both share one allowance of 1%. Beside 500 punctual changes, 15 of 1,000 first ballots may be late, where 10 might. They should be counted apart |
| 96bfa2cd: the lab keeps history | The checker is as strict, and the network is as it was at e00eb388. **It covers less than the commit before.** Dropping is the default, and no workload can now have it, even the soak. So no soak tests it for leaks or under random faults. `lab/bubble` and the outside check's `retention` still drop history |
| b2ffec7d | As strict where tests follow new signatures, and stricter in two new cases. "A reserved field" went rightly, with its rule. No forged request with a lock took its place in the audit's lies |
| ceec2f22, f9badc98 | Stricter. They only add tests and assertions |

## The tightening

By somebody who wrote none of the product. Each lie below was told to the checker of 45faed55, which passed it, and is caught now. They have had [a second reading](#a-second-reading-of-the-tightening-and-of-the-tools-tests).

| Was looser | Now | Planted |
|---|---|---|
| A leaver's end was a fault of every poll that it had served | A node's faults end when its charter has been taken | A gateway blamed, a poll cut short, and `LedgerUnavailable`, each with no fault but the leaver's end |
| Retired keys could sign a refusal | Not for a write that was sent after the handover's pause | One such refusal |
| A forbidden move could get any reason | `TooEarly`, `TooLate`, `Stale` and `InvalidJob` must each be true of the record, and no other passes | Four false reasons |
| An audit that ended after the retention could lack anything | It must say `Gone`, lack nothing that is kept for good, and have begun at most 10 s before the retention's end. Every poll must also have been audited in time | One against each of the four |
| A node could stay `Unavailable` for an old receipt | Each node must say `Gone` to both calls. Once the faults are over each is asked about every poll, and 15 s of silence is a wrong answer | A gateway that never says it |
| Saved receipts were given today's eras | A file has only the eras up to its own checkpoint's. Each poll's oldest receipt is checked too, against the latest genesis file. A run with handovers must have checked one from before the last | A run whose files all had today's eras |
| A box had to be level only at a run's end | It must be within 30 s, with its shard in reach | One that took 31 s |
| The lab's changes and first ballots shared one allowance for lateness | Each has its own 1% | One late first ballot in twenty, beside 200 punctual changes |
| Any keeper could go unpaid if one was replaced | Only that one may | Another's pay withheld |

Two gaps were not in a checker.

- **The audit's lies** have three forged requests with a lock: one that nobody signed, one on a result that is public, and one that is no key. The Go audit already caught all three. The last showed that the second verifier never parsed a lock's key, and so broke `TestVersion3`: we had run only some of its cases before pushing.
- **The lab drops history again,** as a network does by default. With a short retention it reads each poll's rows as soon as the poll ends, and it reads the log's charges across gaps.

**Still looser, and why.**

- A handover counts as an outage of 20 ms, and so restarts the clocks of P5, P7 and P25. Every replica does restart then, and the pause has a limit of its own.
- In the run `retention`, older polls are gone before boxes are wiped for the audits. Only the other runs show P30 for every poll.
- In the lab, gateways that restart in turn earn the seal its 15 s, as the rule says. A newcomer's pay is checked only from outside. Q lost disks excuse every missing ballot of a poll, even a later one.

### Its runs, and two allowances that followed them

All were on three cores. The first four rows had a build from just after 45faed55, and the last d35e5d94.

| Run | Seed | Verdict |
|---|--:|---|
| `club`, which is new: the lock, callbacks and the `roll` commands, with 12 faults; `calm` | 71001 | pass. The checker catches 25 lies about a club. A first, shorter club failed only because the checker did not count its rows |
| `retention`, beside a soak and builds | 71001 | **245 violations.** The cores were full for 64 s, polls failed, and rows were dropped before the driver had read them |
| `floods`, `whale`; `starve` | 71002, 0; 0 | pass; **P4, P5, P33** as the cores stayed full, and one P19, which was [a bug](bugs/too-late-with-a-ticket.md) |
| `handovers` and `handovers-apart` at once | 71002 | **P4, P7, P17, P21, P25, P43, P54:** pauses of up to 10.6 s on full cores, and 45 voters lost. The old checker counts the same |
| `handovers`, `upgrade`; `retention`; each alone | 71001 | pass; **P47:** just after a handover, `genesis fetch` said that its file exists already. We infer that its first gateway had yet to learn of the era |

| Allowance | Why | Second reader |
|---|---|---|
| An audit that says "another era meanwhile; begin again" is run once more, while handovers go on | It exits with 4, which means to ask again. The second answer is judged as the first was | accepted |
| `poll create` may be refused as `Underpaid`, unpaid, while a keeper is added | Each keeper is paid for room, so the charge rose above its quote. A planted refusal with no new seat is caught | accepted |

### Two changes of others

| Change | Verdict |
|---|---|
| ab5fb9ff: the lab allows `TooEarly` for a change whose ballot has no receipt | The checker was wrong: docs/casting.md gives that answer. **As strict otherwise.** A first ballot, or a change of a counted one, still may not get it, and whether either ballot was owed a receipt is judged as before. docs/promises.md's list of refusals had left it out |
| d1fd7624: `procpace`'s test of a backlog is split in two | The test was wrong: eight goroutines do not need 32 processors. It is not a fault test. The backlog's half wants the same outcome from more work. **The idle half covers less:** on simulated time nothing wakes late, so no test shows that a real idle process falls to one processor. Read, and not broken to see |

## The last changes to the nodes

By [their reviewer](review-of-the-last-changes.md), who wrote none of these tests. "On 32" is `GOMAXPROCS=32` on four cores, and not a machine of 32. No run below failed. Nobody else has read the three tests that the review itself added.

| Change | Verdict | By chance? |
|---|---|---|
| 2440def1: the busy balance's stand-in answers the new field | The old test asked the impossible, since no two answers ever shared a figure. **The new stand-in is easier,** as its lists overlap by construction. With the new test on whole nodes, which bounds the figure on both sides, the pair is stricter | No. 60 runs, and 8 on whole nodes |
| 7aff403b: ballots and signatures | Stricter. It only adds assertions | No |
| e81bfbaa: four tests lose a helper | As strict. Each has the helper's body in its place | No |
| 7370d7bd, 7d0aa85c: blobs' dates | New. No lister in them lies or is rolled back | No longer. Until 19081c3d they would have failed if two replicas' clocks differed by more than a restart takes. Before that, 15 runs each on 32, and 8 under `-race` on a quarter of a core |
| 2aa3335a: replicas restart together | New. It had no silent member, and so missed [a fault](bugs/parting-uses-up-the-runs.md) | Simulated time. 9 runs |
| 783b0206, e92d8547, 568bbaee: pauses and crowds | New. The model of an outage has no latecomers. Nothing shows that a crowd's bundles do wait | Pure cores |
| f86a2690: reading while idle | New. It stands in for the runtime's count, so it shows the logic and not the rate | Simulated time. 400 runs, on 1 and 32 |
| d09cff56: a late upload | New. The test itself sends the ballot again, so no client is shown to | Simulated time. 20 runs on 32 |
| eff8accd: open segments | New | It counts. 200 runs, on 1 and 32 |
| 1936ce1b: the line, the spill, seats and overdue polls | New. No waiting poll came near its deadline, so it missed [a fault](bugs/line-outlasts-a-deadline.md). No share is checked against spilled slices | Cores and simulated time. The default places depend on the number of cores, but these tests set their own |
| e9afedfd: the lock's price and release | New | The dealings are random. 300 runs |
| c3c7ecfd: a ticket and `TooLate` | New. The JavaScript module's same change has none | No |
| 5ae8d8d9: erasing after a rush | New. It tests the wait, and not that an epoch's end cuts it short | Simulated time, and its bounds hold for every draw. 2,000 runs |

## A second reading of the tightening, and of the tools' tests

By a model that wrote none of them, from 45faed55 to c0cb4b26. Every changed line was read, but not the club's saved history. The outside check was not played, and no product was broken to try a test.

| Change | Verdict |
|---|---|
| The nine rows of [the tightening](#the-tightening) | Stricter, each as its row says. One new excuse came with the moves: `TooLate` passes from the poll's last close on, which is true of it. A move before the key is now forbidden, so its refusal passes too |
| The club | New. Any fault on any node, even one outside the committee, excuses a locked poll's failure. A run needs only one release |
| An audit is run again after "another era meanwhile" | **Looser,** by one try, in runs with handovers. The command does fail there, and says to ask again |
| `Underpaid` while a keeper is added | **Looser,** only if nothing was paid and the errand overlapped that handover. The checker does not see that the charge rose |
| `run.sh` has one queue | The same runs, flags and seeds, and one more. They crowd each other otherwise: 13 at once on 32 cores, and one on 4, where it was three or four on either |
| The lab's `TooEarly` | **Looser** by just the documented answer |
| The lab drops history | It covers more. `Gone` from an audit is now "unavailable" and not an error, which passes after the retention, or after Q lost disks. With a short retention, rows are listed as each poll ends, so a later fault that changed them would show only in an audit |
| The trial `loss` asks the last box what it has | **Looser.** Its list of lost ballots now rests on that box's answer, so it passes if gateways send most ballots to all three. It never claimed to test that. It still fails by chance if the last box has them all |
| The busy balance's stand-in | **Looser alone,** as its lists overlap by construction. The old one could not be passed by any true answer. The test on whole nodes carries the claim, but accepts one gateway's word |
| `TestBugTwoDesksAtOnce…` became two tests, and one for registers | Stricter: both orders, and an unrelated address must still get its link |
| `TestBugAStatusCountsEveryVoterAgain` became two tests of counts | **Looser about time,** and stricter about the figures. Its limit, five times as long for 10,000 voters as for 30, is held by nothing. The new tests call the counter, and not `Status` |
| `TestNodesTakeEverySettingOfVersion2` lost `direct-to-gateways` | **Looser:** a settings file that has it now stops an operator. Version 2's manual never named it, and the changelog has the step |
| `TestAFullBatchIsGivenTime…`, `lost_test.go`, `TestASecondTab…`, `TestBugAnUpgradedDesk…` | As strict. They gain a stub or a wait, follow a rename, or are no longer expected to fail |
| The lock's, the audit's, the plan's, the module's and the search box's new cases; `genesis fetch` | Stricter. They only add. The last missed [a fault](bugs/first-gateway-spoils-the-eras.md) |

**Closed:** all that the two sections before the tightening called looser than it need be, or than its account said.

**Not closed:**

- the three under "Still looser" there, and a handover's 2.7 s against P54's "a second or two", which the list of promises now admits;
- the [three tests that CI plays more loosely](#three-tests-of-real-processes-that-ci-plays-more-loosely-than-version-20), and the limits that only the simulation holds;
- version 2's limits on the tally, the dead committee's window and the polls that are sealed together, which are known issues;
- the liar's `refusals`, the voter who needs 8 s, and the simulation's hidden moves.

The [harms that lost their only test](#harms-that-lost-their-only-test) were not gone through again.

**By chance.** The new tests of the audit, the desks and the registers are on simulated time, or count. `TestReadersOfAPollWaitOneTimeoutInAll` allows 30 s, and took at most 25.6 in 12 runs with `GOMAXPROCS=32` on one core.
Those with real processes or a browser gained no limit on time.

**The module's quicker prover** has no new branch or index on a secret, by reading. It gave the old one's bytes for 65 ballots with new seeds, among them picks of 1 to 1,000 options.

## The last mends

| Commit | Verdict |
|---|---|
| 6ba02d69: the simulated organiser asks again | As strict, but for one thing. It does so only for `Stale`, and only if the log has a later revision, so a false refusal of a current request still fails. The Go library does the same. No checker or seed changed. **Slightly looser:** the history has only the last try, so the checker counts the time for a request from then |
| e99080f3, 3aadfe70, 56ff5ce7 | Stricter. They only add tests, of pure code |
| f9e402cc | Stricter, and on simulated time. It counts entries, and so does not show the lapse itself |

The rest are by another model, which wrote none of them. Its runs were on one core, with `GOMAXPROCS` at 1 or 32, and without `-race`.

| Commit | Verdict |
|---|---|
| 7a47e741: the outside check sees the syncs of a keeper's commands | The check was wrong: its power cut took a file that had been synced. **As strict.** What a command has not synced is still taken, and the command now meets that disk's faults too. As before, whatever is there at a node's start counts as synced. Read, and not played |
| 27d469c3, 1d7ef82e, 541152d4 | Stricter. They only add cases, of pure code |
| 514e4107 | New, and on simulated time. Its outcome is the same in any order of answers. 200 runs passed |
| ec3b0e3f | New. Its 1.9 s are simulated, so a slow machine cannot use them up. 20 runs passed |
| ebf15da0 | New, and expected to fail, so neither outcome fails CI. Both seeds failed in each of six runs |

## Skips and expected failures, from 45faed55 to ec3b0e3f

No `t.Skip` or `bugtest.Heavy` was added or removed. Seven tests gained `bugtest.Open`, all of them new, and six lost it.

| `bugtest.Open` | Tests |
|---|---|
| Added | `TestBugALiarAndAnAbsentReplicaMakeAPollFailLate`, `TestBugALaggingLeaderTakesAShortPollsDraw`, `TestBugTheLedgersFaultHasASoundGatewayNamed`, `TestBugALiarFillsALoneGatewaysQueue`, `TestBugVotersSendEverMoreToGatewaysThatLag`, `TestBugAPollsTurnComesAfterItsMembersFiveSeconds`, `TestBugAnOldStoreOfACarriedPollWithNoRollGivesASecondPass` |
| Removed, so CI needs a pass | `TestTheBalanceOfABusyAccountCannotBeRead`, `TestAnUpgradedDeskAsksAboutItsOwnReplacementAfterAnAddition` |
| Removed, but heavy, so CI runs neither | `TestThreeThousandPollsAtOneCloseMissTheirDeadline`, `TestASlowRestartLosesVotersInTheSoak` |
| Removed with the test, which others replace | `TestBugTwoDesksAtOnce…`, `TestBugAStatusCountsEveryVoterAgain` |

## From 85b605f7 to 5544b77a

Read by a model that wrote none of them. **Two changes are weaker, both in the lab, and one cannot be compared.** No workload, trial, mutant or test vector changed, and no test gained a skip.

### The checkers and the simulation

| Change | Verdict |
|---|---|
| outside: `troubles` | Stricter. With no other gateway struck the condition is the same, and beside one it now fails a false `unreachable`. Read, and not played |
| `lab/check`: `LedgerUnavailable` below the minimum | Stricter. It needs a replica's fault, and a planted history shows each side |
| `sim/judge`: a sound gateway beside a cut one | Stricter. The excuse is gone |
| `sim`: another replica stands in for the leader's draw | **Weaker, as a model.** It follows `drawing.Table.Proposes`, and shares its half second. But it reads its peers' progress from their memory, so it cannot show a part that is lost or late. `TestALaggingLeaderLeavesAShortPollItsDraw` keeps its seeds, but passes by this copy, and would pass without the product's mend. Only `TestAPollIsDrawnThoughItsLeaderTakesNoPart`, on real replicas, was seen to hold that. Since then the simulation [runs the table itself](simulation.md#the-last-sweeps) |
| `closes`: CI's 32 stories | **Weaker, for the old faults.** The seed is the same, but one more draw and six more faults give other stories, and a third of them have one replica. The sweep as a whole is wider. Polls also close 2 s later. The three old files, unchanged, pass on 5544b77a, so no failure of CI's was drawn away |
| `closes`: two voters with notices join each poll | **Not comparable.** They are owed as much as the others. But one warning covers a whole poll, so one that they cause could hide another voter's unwarned loss. Those who look their vote up have a poll of their own for that reason |
| `closes`: `unreachable` in the look-up poll, under a keeper's fault | New poll, so nothing is looser. But it excuses a sound gateway, against P51, and does not ask that a look-up was in fact held up |
| `closes`, since this review | All three are undone. CI runs the old 32 stories as well as the new. Voters with notices have polls of their own, so the close is 4 s later again. The excuse is gone, since [the product no longer needs it](bugs/change-from-another-device.md) |
| `closes`: a lone leader's cut counts as the ledger's | As strict. It is the same fault, and with three replicas nothing changed |
| `memnet`: pauses | Only an addition. A paused node's timers run on, unlike a stopped process's |

### The tests

| Change | Verdict |
|---|---|
| Nine expected failures became ordinary tests with their old bodies | Stricter, since CI needs a pass. Those of a reference and of an old store assert more. `TestALiarIsNotBelievedBesideASlowGateway` only moved |
| The tenth, `TestAMovedNetworkThatIsKilledAsItOpensOpensAgain`, plays the kill | As strict. It used to clear one mark by hand, and now demands that a real kill leaves just two. It no longer covers folders that an earlier build left in that state, which lack the new note |
| `readings.txtar`: the refused `max-cost` is 1,000 times larger | As strict. The old figure is now valid, which `TestALimitOfTwelveMillionInCentsIsTaken` holds, and `TestAFormMayNotReach2To39` has the edge |
| `lock_test.go`: "Locked until released" | Stricter. The old words named a deadline that is gone, and it now tries to delete too |
| `rules/disk_test.go` restores `VacatedAt` | As strict. It is the fake's own logic, so the real disk's rests on `TestPublicTurnoutOutlastsARestartOfTheLedger` |
| `elections.test.js` and `answer.js` await `decide` | As strict. Every call is awaited, and the margin's search finds the same figure |
| `counted_test.go` has ten members; `loneword_test.go`, `organiser_liar_test.go` and `tab_test.go` | Stricter. They only add cases, and a crashed tab is reported |
| Costs as `int64`; `FuzzTicket` and a `Sighting`; the helpers `hide` and `auditTwice`; the cluster's `machine` | The same values and assertions |
| `slow.txt` | Only new tests were added to it |

## The organiser's tests since 59448e17

Read by a model that wrote none of them, and not played. None is weaker.

| Change | Verdict |
|---|---|
| `TestPublicTurnoutLeavesOutThoseWhomVersion3Removed` was an expected failure | Stricter. It wants the same count, from a copy of the console too, with one change of the roll and no more paid than the price |
| `TestAPollsFileNamesItsCallback`, `TestNoPassOutlivesAResetWithLoss` | Stricter. One has another case, and the other checks a message |
| The payment's `others` and the booth's `keptTickets` return errors; `pastRetentionOn` and `voteFor` | The same values and assertions. The old callers keep one replica and 20 s |

## From 59448e17 to 75c1ce52

Read by a model that wrote none of them, and so without its own changes to the organiser's tests. **One test is narrower, one checker allows more, and the lab plays crowds and one trial otherwise.** No workload or test vector changed, and no existing test gained a skip.

| Change | Verdict |
|---|---|
| `TestHowLongASealWaitsForAnUpload`: the stranger has an address of its own | **Narrower.** The old case was run, and fails: the seal comes after 10.3 s, for a limit of 3.3. A gateway cannot tell that stranger from the voter on a full link, whom it must await, so the case cannot be restored. It is now a known issue, with `TestBugAStrangerAtAVanishedVotersAddressHoldsTheSeal` |
| promises.md: "one whose upload stalls" | **Slightly weaker in effect.** A voter who vanishes with an upload open now costs 30 s, and not 3. The changelog says so |
| `lab/check`: the wait for absent gateways | **Allows more,** in three cases: 15 s count only with a quorum; all gateways came back just before the close; one was up only while the ledger was out. Each is within the words that the promise had before, so the checker was wrong. Planted histories pin the new limits to 0.1 s |
| `closes`: the old 32 stories run too, notices have their own polls, and no sound gateway is excused | Stricter. Polls open 4 s earlier, to make room. The look-up poll's early close is asked for 0.5 s sooner, which is slightly easier; the two main polls' is not |
| outside: a callback's `shut_out` | Stricter. The field is documented, and must now match the seal. Both lies are planted |
| outside: `genesis fetch` is repeated after a handover | Stricter. It must exit with 0 each time, and now add the era within a handover's limit |
| outside: no second try at a reading that meets an era | Stricter |
| `sim`: the product's drawing table; a beat's answer is awaited for W | Nearer to the product, with one more mutant. No limit or judge changed |
| `sim`: a run's patience is twice the window, if that is more | The same for the old schedules, whose windows are at most 30 s |
| `TestBugAGatewayThatHasNotHeardOfItsDropLosesVotersWithNoWarning` cuts more | As strict. Its old case is mended, and has an ordinary test |
| `loss_test.go`, `payment_test.go`, `vote_test.go`, `ballot/change_test.go` | Stricter. They check new errors, words and cases |
| The lab warms its heap for a crowd, joins its writes, and lowers the priority of nodes on its cores | **Not comparable.** It followed failed runs of `crush` and `brownout`, and changes their timing. The same ballots are owed, and the nodes get them sooner, with less processor. But the failed runs also lost voters who had tickets, which is not traced, and the new runs do not show that mended. Read, and not played |
| The liar's trial waits out a gateway's distrust, after 20 voters | As strict. Every lie must still be told, and every voter counted. Only the wait for the liar's turn is longer. Read, and not played |
| promises.md: a voter whose link is full for W | One more known miss. The promise stands |
| Tests of notices and of unread origins changed again | They are new since 59448e17, so nothing older is looser |
| Helpers that were taken out of tests, for new ones to share | The same values and assertions |

## The outside check and the trials on version 3.1

These are their author's verdicts.

| Change | Verdict |
|---|---|
| outside: a callback may have `shut_out` | Stricter. It must have it just if the log's seal is cut short or has troubles. Any other new field still fails, and a planted lie shows each side |
| outside: `genesis fetch` after a handover | **Stricter, and for a first handover also looser.** It had only to exit with 0, which it did at any later handover with no era added. Now the file must gain the era. But the command may be run again for the 2.7 s of a pause, if it says that it added none |
| `liar`: from the 21st on, each voter waits 10 s | As strict. The same lies must be told, to no more voters. Without the wait a gateway passed the liar by, so only three of six were told |

## The browser tests' clicks

Read by a model that wrote neither change, and not played. Both followed [failures in CI](bugs/test-clicked-behind-a-dialog.md). No assertion, limit or page changed.

| Change | Verdict |
|---|---|
| 5b64ed5b: `click` waits until no dialog covers its element | As strict. Such a click was lost before, and a dialog that stays still fails the test |
| 5b64ed5b: `#invite.primary` for `#invite` | Slightly stricter. The button must become the primary one |
| 5b64ed5b: `clickMoving` | Weaker, since a script's click reaches a covered button. 381eb5a3 removed it |
| 381eb5a3: a click that misses an element that has moved is passed on to it | **Slightly weaker, in every browser test.** It hides a control that moves under the mouse, and cancels the click on whatever took its place. But the old helper caught that only by a race of milliseconds, and no test was meant to. A covered control that stays put still fails, and the double taps do not use `click` |

The second failure showed something real, which is [mended since](bugs/failed-save-in-a-dialog.md): a draft's error appeared in the console's dialog and moved "Restore" by 45 pixels, so a person could miss it too.

## Two waits that raced the machine

Both followed [failures in a loop](bugs/two-tests-raced-the-machine.md). A model that did not write them agreed that the old tests were wrong. `TestSnapshots` still fails without savepoints, and the test of pulses caught three planted faults of three.

| Change | Verdict |
|---|---|
| `outrun` writes up to four times the state before its minute's wait for a snapshot | **Looser about the time of that set-up,** which no test claims. No assertion changed |
| `TestOnlyAPresentOperatorsOwnPulseCounts` moved to `lab/bubble` | The same steps, limits and assertions, with the key of a real operator that was killed. `-short` skips it there, so CI names it for the race detector |

## Four browser tests that raced a close

In a loop on a crowded machine, `TestAVoterWhoWasInLineIsToldThatNoBallotCame` failed with "the page has kept no ticket". Its poll closed 25 s after its request, whether or not two tabs had cast by then, and a late voter rightly gets none.
Its poll is now closed by the chair once the voters are ready. So are those of `TestOrganiserPageDeniesACountedBallot`, `TestOneGatewayTellsACountedVoterThatNothingWasCounted` and `TestOneGatewaysWordRefusesNoResult`, which had 15 or 25 s. Their faults, windows and assertions are unchanged.

A model that did not write that change read it, and found it as strict. The four now meet an early close, and not one by the clock. Each passed 42 more runs.
Another undid their fixes, and three failed, as they should. `TestOrganiserPageDeniesACountedBallot` passed, in its old form too; `TestGatewaysThatHangOrLie` is what guards that fix.

## The browser tests' proxy

`TestOutages/TicketedAtTheClose` failed once, because an answer to `GetSettings` had no `Access-Control-Allow-Origin`. A gateway sets that before it serves any call.
We infer that the answer was the test's own proxy's 502, for a request that it could not pass on. That was not reproduced. The proxy now gives its 502 that header, and gateways' answers pass as before. Nobody else has read this change.

## From version 3.1 to version 4

A model that wrote none of these changes read them. It compared each function and variable of the tests and the lab with its form in 71e4a018, with package names taken out,
and read the scripts' diffs. These are verdicts from reading, except where they say what was run.

71e4a018 has 2,682 tests, fuzz targets, benchmarks and examples. Apart from the `Bug` in a name, 52 of those names are gone, and no fuzz target. None was lost in a move of packages.
Each is a mended bug's or was otherwise renamed, tested a guess or a path for running nodes of 3.0 that was deleted with it, or was [not a bug](not-bugs.md).

### Where strictness was lost, and is back

| Change | What it let through | Now |
|---|---|---|
| The outside check excused a warning if any ballot with no turn was too heavy for the cap | A ballot that came after the close, or on a revoked pass, excused it too. And nothing asked for the warning that a refusal as `OverWeight` must give | Only a timely voter excuses it, and the warning is demanded where no gateway failed or lied. Two planted lies pass the old checker, and not this one |
| The lab excused a warning if any tab woke in the last minute | Even if that voter was counted 50 s before the close, when a gateway must have taken the warning back | Only a sleeper with no receipt W before the close excuses it |
| The lab's test of whose faults excuse a warning went with edition 2's rules | Nothing held that a member's fault, or one in another shard, is no excuse | Both are tested |

The outside check's saved histories have capped polls, but no voter in them was refused as `OverWeight`. So its new rule has met only planted lies.

`TestOnlyTheVoterReachesInsideTheProduct` had failed since `net/client` was split. It now allows `voter.go` the two new packages whose code it used before, and no other file any.

`make quick` failed, in 71e4a018 too. It gave `lab/sim` 40 schedules, which `-short` cut to two, with three polls. One of those rightly fails for too few ballots, so the floor of 75% complete could not hold.
It now plays the 50 seeds of `-short`, with the same first seeds and floors. Another model checked that change, and found it as strict.

### The rest

| Change | Verdict |
|---|---|
| The lab's checker lost its rules for members who kept ballots | As strict. Every run founds a network with boxes, and so never took those branches. The planted losses of disks now strike boxes |
| It excuses a warning if a voter took over W to open a poll | On purpose: gateways now warn of that. Only voters with devices open polls, so no older workload can meet this excuse or the sleepers'. A new rule wants a warning for every timely voter who is lost, whatever the faults |
| Its fixtures warn when they lose an early voter under a fault | Needed by that rule. The edges that they test have not moved |
| `fork.txtar`, `TestAMemberCountsOnceThoughTheLedgerLosesTheirReplacement` and `TestRolledBackLedgerGetsNoSecondDecryption` make the gateways forget too | On purpose: a gateway that remembers now keeps the ledger closed, which `TestARestoreOfEveryReplicaKeepsTheLedgerClosed` holds. All still make their loss, and assert the same |
| Two tests of an undeclared old disk start the gateways before they want the ledger closed | They were expected failures, and the gateways are the mend. With no gateway that remembers, that loss is still unseen |
| The boxes' rig answers the replicas as a gateway with no checkpoint | As strict. It shows nothing that could help them |
| Handovers in the runbook's test and the outside check take `--now` | As strict. Without it they would wait for a lull, and meet no close |
| Fixtures with unequal weights gained `votes-may-show`; those with three decimals, a stated mark; motions, stated sides | On purpose. Each rule's refusal is tested, in Go and in JavaScript, and what was refused for want of room still is |
| An operator erases whatever its clock and the ledger's time say | On purpose: it goes by a cosigned end. The cases of another epoch and of a missing leaf still forbid erasing |
| A ticket holder who left long before the close counts as given up | On purpose, and stricter |
| `lab/sim`'s schedules | No seed, limit or workload changed. Seeds 1 to 100 give 114 complete polls of 131, and 1,245 receipts, before and after |
| `sim/whole` gained pauses, liars and timed runs | Its checks are the same. The stand-ins' limits stay beside it |
| The rules' property test lets a repeated command log a refusal; a seal may be early if its poll was set aside | Needed, since it now also plays editions in which both are the rule |
| A voter's folder must show no vote *after their login* | Narrower than the expected failure that it replaces. SECURITY.md states what shows until then |
| The client's test waits up to 30 s for a gateway to show a poll as cancelled | Weaker, and left so. A gateway answers from its own copy, and we found no promise that it is current. `Result` must still say so |
| Results' CSV has two more columns; a test of extensions first awaits its poll's key | As strict. Each earlier cell and check is the same |
| The JavaScript backend's test no longer adds a newcomer with no list | As strict. With the module's check taken out, `organising.test.js` fails |
| `bugtest.Open` | Stricter: a bug that hangs, or does not show in five runs, fails |
| `.ci/run` in lanes | Every command is still run, and any lane's failure fails the run. The race detector skips open bugs' tests, whose races passed for their failures. The lab has six cores and not all, so its excuse of busy cores is nearer |

Many mended bugs' tests lost `Bug` from their names and nothing else, so a name such as `TestOneFlippedBitLowersTheFloor` says what must *not* happen.

## Five tests that the first runs of version 4's CI failed

- `TestMutants` looked for a line of `troubles.go` that a new function had repeated. Its pattern is longer, and names the same line as before.
- `TestOddDevicesAndOneLiar` failed once, for a fault of the page. Leaving a page notes a doubt about who is voting, and a device with full storage could not clear that, so it asked though the link had just been opened.
  That showed only if the first page had started before it was left. The test now waits for it, and the page takes an opened link as the answer.
- `TestRolledBackLedgerGetsNoSecondDecryption` rolls the gateway back too, since as a witness it kept the ledger shut. Its assertions are unchanged.
- `TestABackendInJavaScript` gives consent to its unequal weights, and first checks that they are refused without. Its two checks of newcomers needed a poll with no consent, and the rolls' tests have those.
- `TestConsole` once saved no file. It clicked the link of the tab that was already shown, and then a button of the old page while the new one was being drawn. We infer that the redrawing took the click; that was not reproduced.
  It now waits for the new page's button. Its assertions and limits are unchanged.

**Second reading.** A model that wrote none of these changes, or of those below that have such a note, read their diffs and ran nothing for it. Four are as strict, and `TestOddDevicesAndOneLiar` is stricter, since it now always meets the doubt.
Of the backend's two checks, `organising.test.js` has the one that wants `withVoters`. The other wanted the words "fewer than 5", which the module no longer has; the refusal of a new weight is still tested.

## Two motions that a page heard of one by one

`TestAMeetingOnOddDevices` failed once in three crowded runs. It opened two motions and then a link, and awaited the list. The page's gateway had yet to read the second key, so the page rightly went to each motion as it opened.
That test, and one in hall_test.go that began alike, now wait until the gateway lists both. No assertion or limit has changed.

**Second reading.** As strict, for what they are about. Neither now meets two motions that open one by one.

## Voters wait at two gateways, and the new pace

- `casting.TestStories`: nine endings differ, as [the rule](voters-wait-at-two.md) intends. Six only send fewer stubs. "Five of six hung" takes 121 s and not 8, far from the close. "Two swallow it" now closes at 45 s, to keep its vector short; `TestAVoterWhoseGatewaysAnswerTriesOneMoreEveryTwoMinutes` has the far close.
- `TestOneHonestGatewayIsEnough` keeps its 120 s near the close, and for the first two gateways. Far from the close it allows two minutes more for each later one, so it is weaker there. Stories now last up to 300 s, and so do their faults. `TestOneWhoCameEarlyReachesEachGatewayNoLaterThan…` is new, and holds the last 30 s.
- `TestGatewaysWorkOffAStall` had two cases at 60% whose voters shared what they learnt, and one at 35%. It now has 70% with voters who cast alone, but its gateways give no room while they are behind, as the product's do. The expected failure at 50% passes on the unchanged model.
- `TestAVoterSendsOneMoreRequestEachTimeThatTheLagDoubles` is replaced by a bound on the count itself: 2, and one for each 30 s. That is under the old counts at every lag that it tried. Two tests of `Lags` went with it.
- The tests in `awaited/pauses_test.go` set the pace to 1, 3 or 10 a second. It is now at least 80, so their crowds are larger in proportion, and come slowly enough not to raise it. Their times are the same.
- `TestOutages/TicketedAtTheClose` looks for the warning's new first sentence, which counts the voter, and no longer for a gateway's name in it. The two audits must now agree on that sentence, and not only on whether to warn. `TestEachTroubleWarnsAndNamesItsGateways` looks for the same names in `Record`, which the audit prints.

**Second reading.** The stories and `TestOneHonestGatewayIsEnough` are **weaker far from the close,** as stated, because the product is slower there. The stall's tests keep their limit of a second; the harder case now rests on a model of gateways that yield.
The bound on requests is as strict. The crowds of the pauses are larger in proportion, with the same tolerance. `TicketedAtTheClose` no longer sees a gateway's name on the page, and is stricter in what both audits must say.

## A box with much to fetch

`TestBugABoxWithMuchToFetchIsNotLevelInThePromisedTime` gave a box a link on which all of a poll's ballots need 40 s, but at 2 of 3 the box owed only those that it happened to sign for.
It failed reliably only because a box also fetched the ciphertexts of polls that had just ended. Q is now 3 of 3, so it owes them all. Its assertion and limit are unchanged.

**Second reading.** Right. It is an expected failure, and now fails for the reason that it names.

## The replicas in edition 5

- `TestAnEditionDoesNotWaitLongForABoxThatIsDown` wants edition 4, and no longer the latest, since edition 5 must wait for Q boxes. `TestEditionFiveBeginsAtAnyStageOfAPoll` holds that wait, and that a box beyond Q is not awaited.
- `TestPresence` counted every leaf of an operator as a change of presence. It now passes over one that changes its edition and not its presence. The counts are the same.
- `TestAJobsLife` wants the request's leaf to have the poll's edition.

**Second reading.** As strict. The first wants exactly edition 4, so it also holds that edition 5 waits.

## The rules take work only from boxes, and take contests

- `TestUnbuiltFieldsAreRefused` is now `TestFieldsOfEdition5AreRefusedBeforeIt`. Its cases of editions 3 and 4 stand. Edition 5 takes those fields, and `contests_test.go` has what it refuses.
- The rules' harness relays a dealing or a share as `Work` in edition 5, hides that leaf, and makes the leader's empty calls. No scenario's text has changed. One refusal in `keygen.txt` is held only to its reason there, since a piece's verdict has no words; editions 1, 2 and now 4 hold the words.
- `TestOneEntrySealsAtMostTwoThousandPolls` deals by `Work`. The invariants count `ElectorateSet` as no milestone. `authority`'s test of lasting work attests the write's id, and refuses a word on the bare hash.
- The audit's standing poll replaces voter 0's pass after their changes, since edition 5 refuses them otherwise. The old order is now forged, and must pass in edition 4 and fail in 5.
- The audit's forged logs are padded to 256 leaves, so that none has a real checkpoint's size by chance. That case [has its own test](bugs/fork-called-a-bad-receipt.md).
- The audit's poll with a false sum has 60 s to decrypt and not 12, and the boxes start again first, since its shares need them.
- `TestALiveAudit/ballots_lost` is **weaker in edition 5**. With every box wiped the export lacks dealings and proofs too, and the result must be `Unavailable`, with the right counts in the log. Edition 4 is held as before. **Second reading:** it is weaker because the product is. It could not tell lost proofs from any answer that took 2 s, so it now requires the error that names the boxes.
- The simulation's stand-ins are pinned to edition 4.
- The lab's checker is stricter in edition 5 about when a seal is due, and who holds work. It is looser in four ways, each of them a new rule: the key window needs the shard's quorum; a crowd that the log shows puts the last moment off; a poll may warn that it was full if it refused a ballot as `OverWeight`; and a request's own draw window replaces the network's.

**Second reading.** As stated. Each of the checker's four allowances is tied to something in the history: the shard's faults, a `Crowded` leaf, a refusal as `OverWeight`, or the request's window. The false sum's poll must still complete.

## Members at the boxes

- `TestBugPollsSealedTogetherAllMissIfProcessorsFallShort` passed once spares stood down. Its case is now `TestSparesLeaveProcessorsThatFallShortToTheSharesThatAreNeeded`, which allows no poll to miss where it allowed two in three. The bug's test has four fifths of those processors, and still fails.
- Two tests of `ledgerclient` call `DeliverBy` and `Submit`, which are the halves of the deleted `WriteBy`. They assert the same.
- `TestClient/observer`'s gateway with false proofs also falsifies `AwaitShares`. In edition 5 the observer got true proofs that way, and so a true result. It must still end in `ErrFalseAnswer`.
- `TestAWatchThatResumesAtAGatewayIsToldOfThePollsThatALossFailed` waits until the gateway has entered the new era, which ends any watch by design. Its bare stream raced with that. The assertion is the same.

**Second reading.** The new test is stricter. The expected failure has a harder workload than before, so that it fails shows nothing about the old one; the new test holds that.

## Work at a box

- The lab's report notes a box that runs apart as over its memory at 2 GiB, and no longer at 1. That follows docs/limits.md, since a box now has the caches that a replica had. A replica with a box inside is still held to 3 GiB.
- `TestASpillLeavesANearlyFullDiskAlone` says that the disk is short by a function, in place of a reserve of 2⁶² bytes. Its assertion is the same.

**Second reading.** The spill's test is as strict. The bound on a box's memory is **looser,** on purpose, and follows the docs.

## The carrier

- `TestAReplicaFetchesABlobOverAThinLink` and `TestAReplicaOnAThinLinkRepairsEachBlobFromOnePeer` now use a locked poll, and boxes that run apart. In edition 5 the replicas keep no other poll's dealings.
- `TestBugAnEndedLinkChangesAVoteInEdition4` and `TestBugRestartsLoseTheWarningOfTheCapInEdition4` hold their network in edition 4, with a shard whose boxes are off. It would otherwise go on to edition 5 before the poll is requested.

**Second reading.** No assertion changed. `TestAVoterWhoIsCountedWithALowerWeightLeavesNoWarning` is held in edition 4 in the same way. The two thin links no longer meet a plain poll's blobs, which edition 4 still has.

## Crowds at gateways

- `TestBugAnOpeningRushLosesOtherPollsVoters` failed only for a lost ballot that was owed a receipt. It now also fails for any lost voter who began over 3 s early, which is what is left of the bug.
- `TestChangesAndMovesRaceFaults` let a replaced pass be told `Revoked` only for a first ballot. Edition 5 refuses its changes too, so that is now allowed. In return no change may be counted that was sent after the pass was known to be replaced, which before held only for first ballots.
- Three tests of bugs that are mended have new names, and the same assertions: `TestPollsInTheirLastMinuteShutNoOtherOut`, `TestBallotsThatBoxesRefuseKeepNoOtherPollWaiting` and `TestADeadShardsBallotsLeaveASmallGatewayRoom`.

**Second reading.** The first now fails in more ways. The second allows a refusal that is the new rule, and forbids more than before.

## The trials in edition 5

- The dishonest replica's act `key` asked honest replicas to attest dealings and shares. It now asks honest boxes to sign for them, and commits `Work`, so a forgery is refused as `BadCertificate` and not as `BadSignature`.
  Each forgery is still made. New are the same with overheard words, under the true statement, and attested by k. Its control takes Q boxes in place of k replicas. The attested path of edition 4 is now left to the ledger's own tests.
- A liar's mask shows its lies a member's calls to the box inside it, as it did those to the replica. No assertion changed, and each control still gets through.
- The dishonest members send four more forgeries, and two of their five true dealings and shares, straight to the boxes. The flood also stalls calls to a box under members' keys.
- The upgrade trial can take other orders, and boxes apart. With its defaults it does what it did.
- In the raid `junk`, a store of nothing but ones is refused as `Ineligible`, and not `NotAllowed`: its voter number is that of a dealing or a share. The case "no such poll" still meets the check of the gateway.
- `lostballots.txtar` holds the quick checks to their words before the boxes are wiped, and not after, since in edition 5 the proofs go too. Afterwards `results` and a quick audit must end by themselves, with code 4, and the first must name the boxes.
- `TestAPollOfVersion3FromCreateToResults` and the browser's `TestEdition3/Result` require the warning of one gateway that was out, where they required its URL. That must now be in the JSON, the audit and the explorer's seal. The module's test expects a roll in a pass from edition 4 on.

**Second reading,** of the diffs alone, as are all those below.

- The act `key` is stricter for edition 5: it also wants each honest box's exact verdict. It is **weaker for edition 4,** which runs in every rolling upgrade, and whose attested dealings no lying replica now attacks.
- The mask, the dishonest members and the flood only add. `junk` and the module's test still want one exact answer.
- The upgrade's defaults are the same. Not listed above: 76caa422 gave an upgrade with boxes apart 65 s more for each shard in which to end. That **loosens** a case that was new that day, and none that 3.1 had.
- `lostballots.txtar` is **weaker, because the product is.** It showed that a result can be read with every ballot lost, and now shows that it cannot. Its other assertions all stand, and the new ones are exact.
- The two tests of the warning are **weaker in one point:** the text, CSV, HTML and result page need no longer name the gateway. They hold the sentence, which they did not.

## A poll's details on the page

- `TestElections` asserted that the page fetches no details until descriptions are asked for. It now must, since only they say whether there are translations, conditions or pictures ([why](one-ballot-of-contests.md#details-before-they-are-asked-for)). The test withholds them instead, and asserts that the form is shown and searched without them.

**Second reading. Weaker.** The old test was not wrong: it guarded a saving that the product has given up. Every voter now fetches up to 1 MiB, and no assertion took its place.
The new one is sound, but about something else. It does not hold the form's wait to its second.

## The twelfth outside check

- `ledger.TestAReplicaPassesOnOnlyTheTrueWork` wanted `Unavailable` for a sum while two boxes of three lied. It now wants the true sum then, and `Unavailable` while all three lie. **Second reading:** stricter, and no false sum passes.
- The outside check counts a poll's shard in its key window from edition 5, as the promises do. That was changed before any run had failed by it. It excuses a key that had under Q boxes, and no longer lets members be named for one. Three planted lies hold it to both.
- It called any `NetworkFull` a violation, and `boxdisks` failed by that, with all four disks full. Edition 5 refuses so by design. It now accepts that only if no shard had Q working boxes between 2 s before the request and its answer.
  In return a poll that is sold into a shard that has been dead for 8 s is a violation. Three more lies are planted.

**Second reading.**

- The sum's test is stricter. The refusal comes before the true sum is asked for again, so no cache can pass it.
- The key window is **weaker, as promise 4 now is,** and is judged as the decryption window was. A fault on any one box excuses `LedgerUnavailable`. If edition 5 begins during a window, all of that window needs the boxes, though the rules count them only from then.
- `NetworkFull` is **weaker, and wider than the rule.** The rule is intended, so the old check was wrong. But one instant is enough, and a box counts as not working if it is merely in doubt: on a flaky link, or starved, unless the run is `-strict`.
  So a false refusal can pass under `flaky-shard`. The check in return sees only dead or paused boxes, and not the full disks that prompted the change. Before edition 5, and with Q sure boxes, it is as strict. It has [since been tightened](outside-check-13.md#the-checker).
- Not listed above: f85fc58e strikes carriers sooner, which is harder on the product.

## Two small changes

- `TestAPieceWaitsOnlyIfAnotherHasJustLeft` is now `TestAPollsLastPiece…`. Its polls lack only one dealing, since an earlier one now waits for the last. Its assertions are the same, and `company_test.go` bounds the new wait.
- `TestTheTwoKindsOfWarning` requires "Up to" before a count that two gateways made.

**Second reading.** The first has the same exact times, for a poll's last dealing only. An earlier one may now wait 500 ms. The second is as strict.

## A second reading of the checker, and of the voter's rule

- **The checker's four allowances stand.** Each is a rule of edition 5, and I found no fifth. The crowd's is bounded as the rule is, and moves only the last moment. The cap's excuses no trouble of a gateway's. Nothing checks that a crowd in the log was real.
- **`TestOneHonestGatewayIsEnough` was weaker, and is restored** to 120 s in every case. [The rule](review-of-crowds.md#catching-up) was mended instead.
- `TestGatewaysWorkOffAStall` has a kinder model at a higher load, so it is neither stricter nor weaker. The case of 50% holds the old model, and is stricter than the old one of 35%. I did not check the other entries on the voter's rule and the pace line by line.

These follow from that mending:

- Two stories of `TestStories` end sooner, and the test of the timer's waits wants 50 s, 50 s and then two minutes.
- `TestThoseWhoStillWaitDoNotAllHurryAtOnce` looks at the fourth gateway, which is now the one that is tried at the voter's moment. Its limits are the same.
- Two open bugs of the simulation play all their seeds with `-short` too.

**Second reading.** `TestOneHonestGatewayIsEnough` has its 120 s again in every case. The stories and the timer's waits are still exact, and all sooner; two stories and a table of 3.1's reach are new.
The test of hurrying is as strict about the gateway that the hurry now reaches. The seeds only add. The table has one conduct in each row, so it does not meet the [5 mixes in 400](review-of-crowds.md#catching-up) that fall a gateway short of 3.1.

## Far keepers, with edition 5

`TestBugFarKeepersHaveASoundGatewayNamed` showed its bug in 1 run of 8. Its voters asked once, as the poll was requested, and so mostly missed
the time in which a gateway has heard of the key and has no copy. They now keep coming until one has opened the poll. Two networks (190 and 230 ms)
with one poll each replace three with several. The assertion is the same, and the bug showed in 20 runs of 20.

**Second reading.** It asserts what it did, and a run that shows nothing passes, which fails CI.

## A line that drained

`TestALongLineOfRequestsIsJoinedAndPaidForOnce` failed once on starved cores: its last step found no long line. It filled the line once, with 400 polls, and about a hundred are drawn in ten seconds even when no member works.
It now fills the line to 500 before each step. A second reader found that the filling would hide a second poll from the step before, so it counts its own polls too.

## A liar whose own machine went first

`TestALiarAndADeadReplicaHideNoPoll` failed once, after its checks: "replica-2 ended: use of closed network connection". The test's end closed the liar's inner network while it killed the nodes, and the liar lost that race.
The nodes are now killed first. No check has changed.

## Two of the ledger's tests at a load of 200

- `TestAReplicaPassesOnOnlyTheTrueWork` wanted no sum while all boxes lied, and got one. We infer that an earlier call to the boxes had run out of time, so that the replica had added the true dealings up and kept their sum. The step with three liars now comes first.
- `TestAWatchAmongManyPollsWaitsItsTurn` made its polls faster than they were drawn, and was rightly refused. They now have a draw window.

No check has changed.

**Second reading.** The first is **weaker.** Its late refusal also showed that the replica had kept no sum, so it could now miss one that always adds the dealings up itself. The refusals of false slices and dealings are now checked both before and after the true answers.

## The lobby's newcomers

[Newcomers now have a list of their own](small-polls-in-the-lobby.md), so two tests expect another order, with the same callers and times.

- `TestALobbysCallersTakeTurnsAndItsNewestHasEveryOther` wants the newest second. It had accepted fourth, which was the fault.
- `TestSilentConnectionsKeepNobodyInALobby` wants 2, 4, 3 in place of 2, 3, 4, since a caller is new for 5 s and not one.

## The order of boxes, and stuck polls

| Test | Change |
|---|---|
| Four that strike or silence a poll's first box, and the outside check's `homeOf` | They find it by the new order. `TestAPieceGoesToTheNextBoxOnlyWithoutProgress` has a poll that prefers the same box as before |
| `TestBugAPollsTurnComesAfterItsMembersFiveSeconds` | It passes unchanged, under a new name. A new expected failure has the larger cases |
| `TestOnlyIdleMachinesLetMorePollsPastStuckOnes`, now `TestIdleMachinesLetMorePollsPastStuckOnesSooner` | On busy machines it wants a wait of 3 s, where it wanted 5 |
| `decryptTogether`, the model of four tests of the seat | Each poll has its own number, and each seat its own seed. With one of each, all acted alike, so that none or all could miss. Processors, times and limits are as they were, and the expected failure still fails |

## Before version 4's last checks

These changes are by one who wrote none of the tests.

- `TestAReplicaPassesOnOnlyTheTrueWork` now asks for the sum while every box gives false dealings. So a true sum can only be the boxes' own, however slow the machine, and no replica can keep one.
  It must come with no dealing fetched, and each replica must refuse afterwards while all boxes lie. Every earlier assertion stands.
- The lab checks a roll's charge to the coin, and that no keeper has a part of it. A roll that is not charged fails the run too.
- `TestAWipedReplicaCopiesALogOfSeveralEras` [could loop for ever](ci.md#a-replica-that-was-never-let-through-its-gate) while it set its scene. It now lets the replica catch up, and gives up after 20 rounds. The faults and assertions are the same.
- `TestAReplicaFetchesOnlyTheHistoryThatItLacks` [missed its case](ci.md#deletions-that-piled-up) when starved, and failed. It now waits until both peers have a snapshot of all that the third missed. Nothing else changed.
- `TestAReplicaOffTheNetworksLogServesNobodyUntilItIsMended` waited without end for a reason. It now fails after a minute.

**Second reading of earlier changes,** from the diffs since 71e4a018.

| Change | Verdict |
|---|---|
| The tests of dense polls run alone, and the package has eight processors under the detector (9b7abd55) | **As strict, with a lighter load.** No assertion, size or wait changed. What went is the load of their neighbours, which differed from run to run. The failure was avoided and not mended: a lone replica that is starved for seconds still loses the lead |
| The lab's checker | Each new allowance is a rule of edition 5 or a promise's own condition, and [all are now listed](checkers-allowances.md#added-in-version-4). None was on that page. Two had been recorded nowhere: when the lab counts as late, and from when a sleeper's wait runs |
| The lab's checks of editions 1 and 2 are deleted, with their planted lies | As strict for any network that the lab can still start. "Blames its committee" is now always a violation. The lies about lost disks have their like for boxes, except the one with a paused holder |
| The outside check | Three allowances were missing from [its page](outside-check-allowances.md), and are there now. The cap's is **wider than it need be:** one voter whom it kept out lets any gateway count any number as given up, as one who vanished does |
| Nine new calls of `t.Skip` in tests | None hides a failure. Seven are under `-short`, and so run in CI without the detector; one is for other systems than Linux; one is of a test that only measures |
| New tests behind `HEAVY=1` | No test that ran in CI at 71e4a018 was moved there. But CI holds **edition 5 to no limit on time in `lab/sim/whole/limits_test.go`,** and plays no upgrade from the real 3.1. `TestBugAnOpeningRushLosesOtherPollsVoters` is skipped in CI, so it is no expected failure there |

## A second reading of version 4's last changes

By somebody who wrote none of them. It covers the three sections above, and every other test that lost a line after 288f64f1.

| Change | Verdict |
|---|---|
| The lobby's two orders | As strict. Both still want one exact order of the same callers, and the first now wants what its name says |
| The tests that find a poll's first box | As strict. The outside check has its own copy of that order, and nothing tells it if the two part |
| The line's two tests (b5153bcc) | Stricter. An expected failure now passes with its old numbers, and 5 s became 3 |
| `decryptTogether` (ea4aec7f) | As strict, though its seeds changed. With the old polls and the new, the least capacity that loses nobody is 0.32, which is what the test gives. At 0.31 the old lose 300 and the new 144. The expected failure loses all 300 in both |
| `TestAReplicaPassesOnOnlyTheTrueWork` | **Restored.** A replica that always added the dealings up could give no sum while all are false. The new step retries for a minute, which lets a slow call pass and no wrong sum |
| `TestAWipedReplicaCopiesALogOfSeveralEras`, `TestAReplicaOffTheNetworksLogServesNobodyUntilItIsMended` | As strict, and now bounded |
| `TestAReplicaFetchesOnlyTheHistoryThatItLacks` | Every assertion stands. It no longer meets, by chance, a peer whose snapshot is old |
| The lab's check of a roll's charge (2d182b7f) | Stricter |
| The lab makes ballots ahead, and collects its garbage before a surge (6aa124cf, 73aac239) | No check, limit or plan changed, and voters are nearer to their planned times, which is harder on the nodes. But **these alone stopped the failure of `crush`,** so its passes do not show what the nodes' mends gained, and 3.1 was not played with them |
| The lab's report | It left out voters whom the lab itself began after their close: 650 of the 698 without a receipt in one run. It now says how many. Such a run still passes unless a hundredth were over 5 s late |
| `readsPerTurn` became `readsPerVisit` in a test (0aeef4fe) | The same 64 reads and the same limit |
| `TestBugARestartForgetsAVoterWhoFellSilentEarly`, `TestBugAProxyOutlastsItsMeetingWithCommandsAlone` | Both are now plain tests that keep their checks. A new expected failure has what is left of the first |
| The mutant that counts a replaced pass | The same fault, at a line that was reworded |
| The known miss of "the result warns" | **No promise is narrowed.** It excused any restart over a minute before the close, and now only one that comes before the voter is saved, or loses the file. The miss of totals that wait in line is narrower on idle machines and on boxes of up to six cores. **On a busy box of more it is wider** than the 16 a processor that was written, though not than 3.1's 100 |

### The changes made during the final checks

Read by somebody who wrote none of them.

| Change | Verdict |
|---|---|
| The outside check prices a change to a roll by its replaced links (b0a98d45) | As strict. It still wants one exact price, which is the one that 3.1's settings page gives. No earlier schedule replaced two links in one change |
| It counts a union's receipts among the log's rows | As strict: the two totals must still be equal |
| `rolling` waits up to 30 s for the operators' heartbeats, and `rolling-apart` has 14 rounds for 11 | Both were new that day, and changed after a first run failed. The wait is the changelog's step, and raises an alarm if it runs out. The rounds add faults |
| `TestAMemberCountsOnceThoughTheLedgerLosesTheirReplacement` rolls the operators back too (b64e8650) | As strict. The test needs a loss that nobody witnesses, and keeps every assertion |
| A machine that only votes makes its ballots ahead (a87ef932) | No check, limit or plan changed. It came between two runs of `federation`, of which the first failed because the lab was late |
