# Bugs that testing found

One line each: what went wrong, what found it, and the test that guarded it. Of those, 21 have since gone or been renamed, most with the parts that version 2 replaced.

- Replacing all three replicas one after another left the last one unable to find the others: its disk was blank, the genesis addresses were dead, and it could not be told theirs. `quorumglass ledger` now takes `--ledgers`. (`TestReplacingAReplicaAtANewAddress`)
- The first `rush` made 2 keys in 40 s: 3,000 dealings were read side by side, each was refused partway in, and all were sent again. Large requests now wait their turn unread. `TestBurstBeyondTheBudgetTakesTurns`.
- replica: raft's notice of a snapshot carried no list of voters, so a follower that already held the entry ignored it, and it and the leader traded notices for ever. Found by the simulation's first hundred schedules (seed 40). Test: `core.TestSnapshotNoticeForEntriesAlreadyHeld`.
- replica: a data folder whose parents were made with it could vanish in a power cut, since only the nearest parent was synced; and blobs were written through a call that Pebble's file interface allows to alter its buffer. Both found by, and kept out by, `replica.TestPowerLoss` (the second under -race).
- replica: with five replicas, a peer could answer the gate's poll, lose its disk, and then list no blobs; two such recoveries left a blob on one disk. Found by 5 of the simulation's first 100,000 schedules. The gate now checks afterward that the same processes are running. Test: `core.TestBlobsAreListedByTheProcessesThatWerePolled`.
- replica: a stream to a paused peer never ended, since net/http ignores a cancelled request while it is blocked writing, so a replacement for that peer was never dialled. Sessions now close their sockets. Tests: `replica.TestReplacedProcessStopsWhenItWakes`, `TestPausedReplicaHoldsUpNothingAndCatchesUp`.
- ballot: a challenge file held the signed ballot, so the device that checked it, or anyone who saw it, could cast the voter's test answers and lock out their real vote. A challenge now has a hash in place of the signature. Found by review. Test: `client.TestClient/challenge`.
- client: one watch update with a revision and no stage crashed `Follow` of all polls. Found by review. Test: `TestClient/stageless_job`.
- client: one gateway of two could keep `Observer.Await` from ever returning, by announcing a share whose proof does not exist and then answering Unavailable. Found by review. Test: `TestClient/invented_share`.
- audit: a lone gateway could make a quick audit blame honest members for a wrong share, by altering slices, which the log does not name. A quick audit that finds a fault now sums the dealings first. Found by review. Test: `client.TestClient/false_slices`.
- audit: an archive with batches 0, 1, 2 and 4 passed, though that numbering shows that a corrupt ledger acknowledged a batch and left it out. Found by review. Test: `TestAudit/ledger/batch_left_out_of_the_numbering`.
- keyring: erasing an epoch key left its seed in memory, against what SECURITY.md says. Found by review. Test: `keyring.TestErase`.
- In the lab itself: a workload that wiped a gateway failed, because a gateway has no folder to set aside. `TestANodeWithNoFolderCanLoseIt`.
- client: printing a `Ballot`, as a log line would, showed its vote and its randomness. Found by review. Test: `TestClient/logged_ballot`.
- Five addresses could halt a network by stalling requests: they filled the ledger's budgets and its line for dealings, and the gateway's slots for relayed calls, so that no poll could even be requested. Every such limit is now shared among callers. Found by `quorumglass-lab flood`. Tests: `admission.TestStalledCallersLeaveRoom`, `TestTrials/flood`.
- In the lab itself: it timed waits by the monotonic clock against closing times in ledger time. While the machine's wall clock was being slewed by 0.5%, a tally wait came out 5 ms too short for every second of the run, and some were negative. Found by the `orphan` trial. Test: `history.TestALogFollowsTheWallClock`.
- job: one funded account, or one coin passed from account to account, could fill the table of remembered writes and so block every request, transfer and rotation. In a crowded table a signer must now keep money in step with the crowd. Emptied accounts also stayed in memory for good. Found by review. Tests: `job.TestAFloodOfWritesShutsOutItsAuthor`, `ledger.TestARefusalOfAnEmptiedAccountLasts`.
- replica: the monotonic clock was read before the wall clock, so a goroutine held up between the two put ledger time ahead of every clock, and a deadline fired early. Found by `TestDeadlineFiresDespiteAWrongClock` on a loaded machine. Test: `TestASlowClockReadingDoesNotPutLedgerTimeAhead`.
- ledgerclient: a watch that broke partway through its first list of open jobs began afresh, and never told how the jobs already shown had ended. Found by review. Test: `TestAWatchThatBreaksAsItBeginsLeavesNoJobOpen`.
- ledgerclient: a replica cut off from its peers, but not from its clients, went on being the one asked for the status. Every idle gateway that had followed it as leader then reported that it was not ready, though the ledger had a quorum. Found by review. Test: `TestStatusMovesOnFromAReplicaWithNoQuorum`.
- Data of a later version was destroyed, not refused: an operator cut such pieces off as a torn tail and took such an epoch key for damaged, and a replica set such a folder aside as corrupt. Snapshots, log entries and `log-head` had no version, and a signed write's unknown fields were dropped in silence. Found by review. Tests: `piecestore.TestARecordOfALaterVersionIsLeftAlone`, `keyring.TestAFileOfALaterVersionIsRefused`, `store.TestALaterFormatIsRefused`, `state.TestAnEntryOfLaterRulesIsNotApplied`, `operator.TestTheHeadFile`, `write.TestAFieldFromALaterVersionIsRefused`.
- client: beside a stalled gateway a transfer took 30 s, having no proof. Its event now names its write, so one gateway can prove it. Found by `TestClient/writes`, whose case was dropped and is restored.
- In the lab itself: one paused member stopped the clock for every repair, and so excused lost ballots; and a host's finished history hid its earlier one that was cut short. Found by review. Tests: `check.TestCatchesPlantedHistories`, `history.TestAFinishedPartDoesNotHideAnEarlierOneOfItsName`.
- After five seconds without a ledger or a committee, or just past capacity, a network of 80 ms round trips took 30 s to recover or never did: voters took each waiting ballot to three gateways, all three certified it, and they spoiled each other's batches. Found by `outages` and a ramp of load. Test: `gateway.TestHedgedBallotStandsByThroughAnOutage`.
- client: one slow answer from a busy gateway moved all of a client's ballots to the next gateway for 5 s, and swamped that one. Found by the same ramp. Test: `client.TestABusyGatewayIsNotShunned`.
- Following the runbook through a total outage: a replica's log numbered replicas from 0, while `found` and `doctor` count from 1, so it named the wrong machine to bring back. Test: `deploy.TestRunbook`.
- `failures_total` and `casts_total` did not exist until their first event, so `OperatorFailing` could miss an operator's only failure. Test: `deploy.TestAlertsUseMetricsThatAreServed`.
- web: if the WebAssembly failed to download before the page had asked anything of it, the worker threw an unhandled rejection. Found by `TestPages/SlowStart` on two cores. Test: `TestPages/EngineLostEarly`.
- client: after any gateway had failed once, both of an observer's streams stayed on one gateway, so that the next fault blinded it for 1.5 s. Found by `workloads/gateway-at-close.json`. Test: `TestClient/streams`.
- client: a ballot waited 2 s for a paused gateway, and again every 5 s, so ballots sent 2 s before a close were lost. A silent gateway is now probed. Found by the same workload. Test: `TestAVanishedGatewayIsLeftUntilItIsBack`.
- operator, gateway: one paused follower held up a tally for up to 1.9 s. A member checked its replica late, and checked its home replica even if its watch was on another; a gateway found out only with the observer's call. Found by `workloads/replica-at-close.json`. Test: `ledgerclient.TestCheckMovesAWatchOffAPausedReplica`.
- client: an observer that had one gateway's false slices checked another's true anchors against them, and shunned the honest one. Found by the review of anchors. Test: `TestClient/anchors_of_a_result`.
- bfv: the anchors' four polynomials were the same for every network, so one lattice reduction would have opened them all. They are now drawn from the network's id. Found by the same review. Test: `TestEachNetworkHasItsOwnAnchorPolynomials`.
- In the lab itself: `host --data` synced the whole machine, and so waited for every other program's writes. Beside a busy disk it missed its start by a minute. It now syncs only its own copy of the network. Test: `TestManyMachines`, which found it, though only beside such a disk.
- replica: on a quiet network the applied log grew for hours toward its 256 MiB, whatever the retention. It is now dropped by age too. Found by the soak. Test: `core.TestTheLogIsCompactedByAge`.
- replica: after a partition, the first campaign came up to 1.6 s late, because the failed ones had put it off. Found by the soak. Test: `core.TestElectionFollowsSoonOnTheEndOfAPartition`.
- gateway: after a committee's power cut, ballots sent 5 s before the close were lost. (One cause; [it still happens](scaling-out.md).) A congested lane kept its backlog until hedged copies had gone first and spoiled its batch. Found by `outages`. Test: `TestBacklogGoesBeforeItsHedgedCopies`.
- ledger: with 80 ms round trips a total outage lasted 4.5 s beyond the power cut. The gate asked its peers for blobs one after another, and had 30 MB of spares' needless dealings to copy. Found by `outages`. Tests: `backlog.TestInTransit`, `replica.TestBlobsOutliveEveryDisk`.
- failover, ledger: with 300 operators on two cores, the ledger never came back from a restart of all its replicas. Every call went round every replica three times a second, every suspect was probed twice a second, and a replica at the gate read each 530 KB dealing before refusing it, so the replicas never heard one another. Retries now slow as an outage lasts, and a dealing is refused unread. Found by `deadlines-80` with more operators. Tests: `failover.TestAnOutageIsNotMadeWorse`, `ledger.TestWithoutAQuorum`.
- failover: an overloaded ledger was asked more often than an idle one. A call gave a suspect replica 250 ms and then tried the next, so once refusals took longer than that it skipped its backoff. It now keeps to it, and calls and watches wait up to six times as long while even refusals are slow. Found by `disks` on three cores. Test: `TestSwampedServersAreAskedLessOften`.
- gateway: through an outage, every ballot that a voter sent again had its proof checked again, though the same bytes were waiting in the lane. Found by the same run. Test: `TestABallotOnItsWayIsNotVerifiedAgain`.
- replica, ledger: at 200 ms round trips a failing poll was seen 3.1 s after all replicas restarted, and candidates spoiled each other's elections. Found by `deadlines-200`. Tests: `core.TestRoundTripsFromAPowerCutToTheFirstStamp`, `TestDistantReplicasElectAtTheFirstAttemptAfterAPartition`, `ledger.TestAResumedWatchWaitsForAStartingLedger`.
- gateway: after a power cut, ballots that were owed a receipt got none, for [four reasons](coming-back.md#where-the-seconds-went-in-outages). Found by `outages` and `power-cuts`. Tests: `failover.TestOutWakesWaitingCalls`, `gateway.TestACopyLeavesTheLastSecondsToALiveGateway`, `TestOnlyABacklogWithTimeToSpareGivesWay`, `TestTheLongSpacingEndsWithTheCongestion`.
- client: a distant observer was not ready for 300 polls by their close, and its recheck held up their last shares. Found by `nationwide`. Tests: `TestClient/distant_observer`, `TestClient/recheck`.
- ledger, failover: a network that fell short of CPU lost its quorum and [never got it back](overload.md). Found by `whale` and `rush-20` on a busy host. Tests: `TestTheWindowFindsWhatAMachineCanTake`, `TestACrowdedDoorLetsRequestsInOneByOneInOrder`, `TestASwampedServerIsBorneWithButNotForGood`.
- ledger: anybody could use up a replica's turns for anchors, and so slow every tally. Test: `TestOnlyAMemberGetsATurnToAnchor`.
- ledger: one address could fill the new door's queue, and everybody else was refused or waited behind it. Under 45,600 reads at a time from one address, a replica on one core answered 0 of 40 reads from another; before the door, all 40 in a median of 3.1 s. Addresses now take turns: 40, in 0.23 s (single runs). Found by review. Test: `admission.TestAFloodAtTheDoorHoldsOthersUpForOneTurn`.
- ledgerclient: a watch that had been sent news before it was synced resumed from before that news, so a replica that lagged could show a complete poll as voting again. Found by review. Test: `TestAWatchDoesNotGoBackAtAReplicaThatLags`.
- ledger: a request that was at the door when its replica stopped was told `Overloaded`, not `Unavailable`. Found by the test of a failed fsync, under the race detector. Test: `TestARequestAtTheDoorOfAStoppingReplicaIsToldUnavailable`.
- ledger: an operator that came back through a follower just after it was marked away could be marked away again at once, since the leader still had its old note of it. It would then miss draws until its next heartbeat. Found by `TestPresence`, once in 100 runs under the race detector. Test: `TestAnOperatorThatReturnsAtOnceStaysBack`, which failed 4 times in 16 before.
- lab: a replica's rollback came seconds late, and with a younger folder than it should, because the lab began to copy every replica's folder, one after another, only at the moment for the snapshot. It now begins 15 s earlier, and side by side. Found by `storm` in the last check. Test: `storm`, and `TestASnapshotKeepsNothingOfWhatItsMirrorSawEarlier` for the longer life of a copy.
- cli: `poll watch` repeated its line for each anchor. Found by a new user. Test: `TestWatchShowsALineOnlyOnce`.
- cli: `demo` closed its poll after 12 s on any machine, so on a slow one it ended with `KeyGenTimeout`. It now allows six times what the network took to start, if that is more. Found by running the tests on one core. Test: `TestDemo`, and `TestTheDemoGivesASlowMachineMoreTime`.
- replica: a burst of blobs that the peers needed more than 10 s for could go unconfirmed for good. Every put gave up at 10 s and its retry sent the blob again, and an upload was cut off after 15 s even while it made progress. Found by `TestABurstEndsUpOnEveryReplica` on half a core. Tests: `blob.TestAPutOutwaitsSlowPeersButNotFailingOnes`, `peer.TestOnlyAnUploadThatStallsIsEnded`.
- replica: time in which a replica was itself paused or starved counted toward its peers' 3 s of silence, so it dropped good sessions, with every transfer under way, and could go a minute without a commit. It has no test of its own, since a test cannot stop its own process: [the figures](changed-tests.md#the-ledgers-and-the-replicas-tests-on-a-slow-machine) are from four of `replica`'s tests, frozen from outside.
- replica: log entries that had been compacted away stayed in memory, 28 KB a poll up to 32 MiB. Found by [the soak](soak-memory.md), like the next five. Test: `core.TestCompactedEntriesLeaveMemory`.
- ledger: a job's slices, anchors and blobs stayed in memory for five minutes after it had ended, and 96 MiB of that showed in no metric. Tests: `TestTheCachesLetGoOfAJobThatHasEnded`, `cache.TestAValueLingersAfterItWasLastNeededOrUsed`.
- bfv, proof: an operator that held an anchor also kept the scratch memory of every dealing and anchor that it made meanwhile, 5 MB at the standard profile. Test: `TestAWarmedProverKeepsNoOtherWorksMemory`.
- operator: a job's key stayed in memory for two minutes after its close. Test: `TestAClosedJobIsRefusedWithoutKeepingItsKey`.
- gateway: a lane stayed for five to ten minutes after its poll's close. Test: `TestALaneGoesSoonAfterItsPollsClose`.
- transport: the two ends of a connection kept 620 KB for good once it had carried a large message each way. Test: `TestAConnectionKeepsLittleOfItsLargestMessage`.
- job: operators that had left stayed in every replica's memory for good. Known from review. Tests: the invariants of `TestRandomEntries`, `TestHowEntriesAreGroupedChangesNothing`, `ledger.TestAnOperatorThatHasLeftIsStillKnown`.
- replica: after a power cut, connecting waited for the folder to be read, and the election for a round of pre-votes; and a leader took three round trips to resend what a broken stream had lost. Found by `deadlines-200`, which [can still fail](coming-back.md#a-second-round). Tests: `TestTheFirstSessionsGetClientsThatHaveAlreadyDialled`, `core.TestRoundTripsFromAPowerCutToTheFirstStamp`, `TestTheFavouriteWaitsForVotersWhoAreSlowAtTheGate`, `TestALeaderSendsAgainAsSoonAsAStreamIsBack`.
- ledgerclient: a word that came in the second half of a keepalive's slack did not stop the watch from leaving its replica. Found in a trace of `deadlines-200`. Test: `TestAWatchLeavesOnlyAReplicaThatStaysSilent`.
- ledgerclient: a watch that broke between two parts of over 256 KB of news could be shown an older record by a replica that lagged. Test: `TestAWatchThatBreaksBetweenTwoPartsDoesNotGoBack`.
- gateway: after an outage of the ledger, closing polls' batches waited among all the others, and copies raced them. Found by `outages` and `backlog`. Tests: `TestClosingPollsReachAReturningLedgerFirst`, `TestACopyDoesNotRaceTheBacklogOfAnOutage`, `TestASpoiledBatchGoesAgainAtOnceNearTheClose`.
- failover: a lost probe kept its server suspect for 8 s, though it had moved or was answering again. Test: `TestALostProbeIsGivenUp`.
- failover: once a lone replica had failed, a gateway took the ledger to be out for good, and held copies back. Found by reading. Test: `TestALoneServerIsNeverOut`.
- audit: it printed "1 valid ballots". Test: `TestOneBallotIsNotPlural`.
- gateway: a ballot sent just over 5 s before the close waited out the spacing of batches, and missed the ledger, which was then paused until after the close. Found by a soak, twice. Test: `TestABallotDoesNotWaitAwayTheTimeThatItCanCountOn`.
- gateway: if a poll's first ballot at a gateway came in its last 150 ms, a duration overflowed, and the request was never answered. Found when the spacing was shortened. Test: `TestALanesFirstBallotNeverWaits`.
- replica/store: the database's five spare write-ahead logs grew by 150 MB, over twenty minutes. Found by a soak. Test: `TestOldWriteAheadLogsAreDeleted`.
- replica/blob: a blank replica copied only 16 blobs at a time, however many peers it had. Found by `deploy.TestRunbook`, which [failed for it](blobs.md#copying-to-a-blank-replica). `TestABlankReplicaCopiesPastADamagedPeer` guards the new way.
- replica: at the end of a cut, the old heartbeats of a leader that had stepped down held its followers for 0.8 s; and requests for votes that were sent before a new stream was up were lost. [Found by a soak](coming-back.md#the-end-of-a-cut). Test: `core.TestRoundTripsFromTheEndOfACutToACommit`.
- replica/peer: a handshake that took over 3 s was given up and begun again, for ever. Found by `ledger`'s tests on half a core. Test: `TestASlowHandshakeIsGivenLongerEachTime`.
- replica/peer: a replica took its own pause for its peers' silence, and ended its sessions (mended in ede9df1). Test: `TestOwnPauseIsNotThePeersSilence`.
- client: a gateway that was late with one probe was taken for dead by every copy sent meanwhile, for good. Seconds later those copies spoiled its batches. Found by `outages`. Test: `testACopySaysWhetherTheFirstGatewayIsAlive`.
- gateway: in a poll's last seconds, copies spoiled a batch and then its second attempt, and there was no time for the third. Found by `outages`. Test: `TestCopiesSpoilOnlyOneAttemptNearTheClose`.
- gateway: just after a pause it could let a copy go before it had found that the ledger was out. Found by reading. Test: `TestACopyWaitsForWordFromTheLedger`.
- replica/store: when a write-ahead log was written over an old one, [a crash could replay a command's bytes as a record](soak-memory.md#what-that-cost). Found by review. Test: `TestACommandsBytesAreNeverReplayedAsARecord`.
- audit, client, cli, web: t members signed for a ballot that did not exist; `results` said "Verified", and the audit "found no fault". [Now](what-a-check-establishes.md) each says what it took on trust, and names the signers. Test: `cli`'s `falsesum.txtar`.
- audit: it passed `LedgerUnavailable` at any time. Test: `TestAudit/ledger/outage_declared_with_the_window_still_open`.
- audit: it could not be asked whether it held a receipt's ballot, so a receipt from another history went unseen. Test: `TestAudit/receipt`.
- cli: [a replaced pass had weight 1](rolls.md), whatever the roll said. Test: `rolls.txtar`.
- cli: ages became weights, a header got a vote, and a repeated address two. Tests: `roll.TestWhatSpreadsheetsWrite`, `TestNothingIsGuessed`, `rolls.txtar`.
- cli, web: turnout counted spare passes as voters. Tests: `rolls.txtar`, and the explorer's, whose polls now have spares.
- rules: windows of 100 ms were accepted, and failed with live members blamed. Test: `TestTheGenesisSetsTheLeastWindow`.
- cli, client: the minimum was 3 ballots whatever the roll, and a week's poll had 10 minutes to decrypt. Tests: `TestDefaultsFollowTheRollAndTheLength`, `rolls.txtar`.
- docs: "30 to 65 times quicker to verify" was against an old Belenios. [Against ElGamal on a curve](elgamal.md) we lead only on long ballots. Measured by `BenchmarkOptions`.
- client: with three gateways hung, neither a ballot nor a read reached the fourth for half a minute. Tests: `testThreeGatewaysOfFourHang`, `TestAReadGetsPastThreeHungGateways`.
- client: a dead gateway's voters all went to its neighbour. Test: `voter.TestADeadGatewaysVotersSpreadOverTheRest`.
- cli: every link named the first gateway. Test: `TestLinksNameEveryGatewayAndHaveASecond`.
- hedge: a leader that was cut off from its peers, but not from clients, kept its place and its watches. Tests: `TestOneRefusalMovesAClientOffALeaderThatIsCutOff`, and the workload `split-at-close`.
- operator: a stranger that declared bodies to the members and sent none chose a poll's winner. [Now](members-dial-out.md) they listen on nothing. Tests: `TestOperatorsListenOnNothing`, `TestAPollsOwnGateway`, `stream.TestAGatewayThatBreaksTheRulesLosesItsStream`.
- gateway: a member that came back at a new address was not found for 3 s. Tests: `members.TestTheLatestStreamIsUsed`, `stream.TestADeadStreamIsReplacedNearAClose`.
- gateway: it dialled any address that an operator registered, and showed the voter the error. Nobody dials an operator now. Test of the members' side: `stream.TestPrivateAddressesAreNotDialled`.
- operator: [one replica's word](members-and-proof.md) made members decrypt for invented polls, open a forged slice, and erase their keys. Tests: `TestOneLiar`, `seat.TestNothingIsDoneWithoutProof`.
- operator: one replica's unsigned head of the log stopped an operator for good. Test: `TestOneLiar`.
- operator: members that had lost their keys went on signing batches. Tests: `TestAMemberThatLostItsKeySaysSoAndSignsNothing`, `TestSecretsThatGoFromUnderARunningMemberAreWrittenAgain`.
- operator: [one long poll](poll-secrets.md) kept the keys of its epoch's finished polls on disk, and a leaving operator never renewed its key. Tests: `TestAPollOutlivesItsEpochKeys`, `TestALeavingOperatorGoesOnErasingKeys`, the lab's `secrecy`.
- ledgerclient: one replica's reading moved the time by 90 days, and its word replaced the others' addresses. Tests: `TestTimeTakesKReplicas`, `TestAReportedAddressIsOnlyACandidate`.
- gateway, rules: [any slowness before a close](sealing.md) turned away voters who had come in time. Tests: `TestWhoeverIsInLineAtTheCloseIsCounted`, and the workload `line`.
- gateway: one follower's `TooLate` closed a lane. Test: `line.TestNoRefusalIsBelieved`.
- operator: one replica could end an operator by refusing its watch, or blind it with a false revision. Test: `TestAStandingWatchTakesNothingFromAnEarlierStream`.
- operator: every call and watch redialled a dead ledger by itself. Test: `TestADeadLedgerIsAskedSeldomAndFoundSoon`.
- ledger: any replica could commit writes, batches, beacons and away lists in anybody's name. Tests: `TestForgedCommandsAreRefusedAndChangeNothing`, `dishonest-replica`.
- ledger: a command that could not be read, or that was stamped with a later edition, stopped every replica, so the documented rolling upgrade took the ledger down. Tests: the same, and `FuzzApply`.
- ledger: a pushed blob was stored under whatever hash its sender named, in place of the true one. The push no longer carries a hash. Found on paper.
- records: anybody could sign for a key of small order. Test: `TestNobodySignsForAKeyOfSmallOrder`.
- gateway: one replica could make a transfer and tell its author that it was refused, so that they paid again. Test: `dishonest-replica --acts authors`, which had 4 of 7 transfers so refused.
- operator, rules: members that left exited when their last poll ended, and five of eleven took a quarter of its ballots with them. [Now](handing-over.md) they hand over first. Test: `TestFiveOfElevenLeaveAndThreeMoreDisksAreLost`.
- piecestore: with its file deleted or cut under it, a running operator went on writing to the old one and signing; with its folder deleted, it never stored again. Found by reading. Test: `TestEveryDamageToADataFolderIsMended`.
- operator: it dropped a poll's pieces on one replica's word that the poll had ended, or that a batch was never accepted. Found by reading. Test: `TestNoPieceIsDroppedOnOneReplicasWord`.
- piecestore: two flips in one header made it look like a later version's, and the poll's file could never be opened again. Found by `TestEveryDamageToADataFolderIsMended`. Test: `TestDamageIsNotTakenForALaterVersion`.
- ballot: turning answers into counters indexed by the vote. [Now](slots-and-questions.md) nothing branches on one. Test: `TestTimingOfAnswers`, with `make test-timing`.
- field: on 386, arm and riscv64, Lattigo's NTT branched on secrets. Found by the prototype. [Ours](short-proof.md#an-ntt-of-our-own) has no comparison. The tests pass with `GOARCH=386`; its timing there is not tested.
- web: the page knew only its own gateway, and the module tried each for 45 s. Tests: `TestOutages`, `moduletest.TestVectors`.
- web: [the page](plain-javascript.md) took 27 uncacheable requests, each against the rate limit, so phones behind a carrier's address failed to load it. Tests: `TestPagesCostNoAllowance`, `TestPages/VoteOnAPhone`.
- rules: skipped entries that share one ciphertext needed one attachment, so a batch could skip more than it counted, which the audit calls a broken rule. Test: `TestRandomEntries`.
- ledger: one replica's keys and a gateway gave verified receipts for ballots that were thrown away. [Now](cosigning.md) a checkpoint takes Q. Tests: `testOneReplicaSignsNoReceipt`, `checkpoint.TestItTakesQDifferentSigners`.
- ledger: any one replica held the beacon's key, and could [steer a draw](threshold-beacon.md); one machine made every replica's keys. Tests: `founding.TestFewerThanKSharesAreNotTheKey`, `TestRunbook`.
- replica: [one flipped bit and one new disk](damaged-disks.md) stopped three replicas for good. Tests: `TestOneFlippedBitAndOneNewDisk`, `TestDamagedDataFolders`.
- replica: a truncated table file ended every start. Test: `TestATruncatedTable`.
- replica: a write-ahead log or manifest that was cut short lost writes in silence, and a deleted blob file was never fetched again. Tests: `TestDamagedDataFolders`, `TestScrubbingRepairsBlobsThatNobodyReads`.
- replica: a leader that was cut off from its peers passed for serving for 2 s. Test: `core.TestAReplicaThatIsCutOffSaysSo`.
- replica: [one message from a peer](lying-peer.md) could stop a process, hang it, use up the terms, or move time on by a century. Tests: `core.TestNoMessageStopsAReplica` and the rest of `liar_test.go`, `peer.TestItTakesAMajorityToSupersedeAProcess`.
- replica: [a snapshot](signed-snapshots.md) was taken on its source's word. Test: `TestAPoisonedSnapshotIsRefused`.
- ledger: a network's only replica, cut off across a close, took that for the silence of every gateway and sealed the poll on their lines. Found by [the simulation](simulation.md), as were the next four. Tests: `sim.TestALoneReplicaThatIsCutOffLosesNobody`, `gateway.TestALoneReplicaSealsWithEveryGatewayDead`.
- gateway: one replica's false `Gone` went to voters who had come after the close, whose ballots may have been counted. Test: `sim.TestAFalseRefusalReachesNoVoter`.
- gateway: with the next replica down, both tries at fetching a poll ended at the same liar, and every voter was given its refusal. Tests: `gateway.TestOneReplicaCannotDenyAPoll`, `sim.TestALiarAndADeadReplicaHideNoPoll`.
- operator: after a partition the only replica that a member thought fit could be a liar, every try "elsewhere" went back to it, and the poll failed. Test: `hedge.TestACallerWhoInsistsReachesASuspect`.
- gateway: a voter who was in line, missed the answer and sent again was told `TooLate`. Test: `line.TestAVoterWhoWasInLineIsNeverTooLate`.
- rules: [polls with a fee of 0](prices.md) could take every place for 90 days, for a coin each. Test: `TestFillingTheNetworkIsUnaffordable`.
- rules: room on disks, and writes that can be repeated, cost nothing; and a committee could be bought by asking again, at a coin a try. Tests: `TestScenarios/prices.txt`, `TestBookedRoomRaisesTheChargeUntilItIsFree`.
- rules: an operator that only sent heartbeats [was drawn for ever](setting-aside.md), and the poll's failure blamed nobody. Tests: `standing_test.go`, `TestAPollNamesTheMembersThatWereOutOfReach`.
- ledger: one upgraded replica [stopped the others](editions.md). Tests: `quorumglass-lab upgrade`, `TestOnlyAnEditionThatHasBegunStopsAnOlderBuild`.
- rules: prices and gateways could never change. Tests: `TestReplacingEveryGateway`, `TestRunbook`.
- piecestore: damage to a file's last record could pass for a later format, and then the file was never mended. A later format now takes another name. Test: `TestDamageIsNotTakenForALaterVersion`.
- hedge: a server that answered a bare 403 ended the call, with others at hand. Test: `TestABlockedServerIsPassedOver`.
- ledger: starved replicas waited 6 s for a dead gateway, so a poll with too few ballots failed later than is promised. Found by the simulation. Test: `sim.TestAnEmptyPollWithDeadGatewaysFailsOnTime`.
- operator: on a fork, honest members gave shares of one total with two sets of groups withheld, which [showed a lone voter's ballot](cryptography-review-2.md). Test: `TestOneTotalIsNotDecryptedForTwoSetsOfGroups`.
- checkpoint: a replica could sign so that the page accepted and the audit did not, and so leave no usable proof of a fork. Test: `TestTheAuditTakesEveryCheckpointThatThePageDoes`.
- genesis: a replica's or keeper's key could be of small order. Test: `genesis.TestRefused`.
- web: the module took a hole in an answer's array for a number's least value. Test: `moduletest.TestVectors`.
- cli: a replaced pass reused its voter number, so a misdirected link could still vote first. It is now [revoked](console.md). Tests: `rolls.txtar`, `TestDesk`, `TestConsole`.
- operator: a seat's tries could go up by three, and so always land on the same liar of three replicas; it never learnt that its poll had ended. Found by the simulation. Test: `seat.TestEveryReplicaGetsItsTurn`.
- replica: campaigns that failed during an outage spaced out those after it, so a quorum restored by a paused leader could lack a leader for over 2 s. Found by the simulation. Test: `sim.TestLimitsWhenAPausedLeaderRestoresTheQuorum`.
- audit: it passed a draw, key or share outside its time, a false running weight, and a wrong list of the absent. [The second verifier](second-verifier.md) found all seven. Test: `TestAudit`.
- ledger, gateway: [unread replies](limits.md) held a replica's whole budget, or any amount of a gateway's memory, for good. Tests: `limit.TestUnreadRepliesAreBoundedAndLeaveRoom`, `ledger.TestAStrangerAtAnOperatorsAddressTakesNothingFromIt`, and the siege.
- rpc: a list of empty entries took some sixty times its length to decode. Test: `wire.TestEmptyEntriesAreRefusedBeforeTheyTakeMemory`.
- ledger: idle connections used up the descriptors that the disk needed. Tests: `limit.TestIdleConnectionsGiveWay`, `limit.TestDescriptorsAreKeptBack`.
- gateway: ballots for polls that do not exist could fill its room for looking polls up, and it sent no HSTS. Test: `TestBallotsForUnknownPollsUseUpOnlyTheirSendersShare`.
- limit: requests on a connection that read nothing outlived their eviction. Test: `TestAConnectionThatReadsNothingCannotPileUpRequests`.
- gateway: [late ballots](breaking-the-limits.md) for sixteen polls that their organiser held open took the whole line, and shut every other poll's voters out. Test: `line.TestLateBallotsTakeAQuarterOfTheLine`.
- gateway: one poll's late ballots could take [all the places](breaking-the-limits.md#a-second-reading) of polls such as 7 of 11, and those of every other late ballot. Test: `line.TestLateBallotsLeaveRoomForFragilePollsAndForEachOther`.
- gateway: so did ballots for sixteen polls whose committees stood still. It now takes about 260. Test: `line.TestPollsThatStandStillLeaveRoomForAShortLine`.
- gateway: one replica's unproved word that a poll had ended stopped its release, so that it could be cut short. Test: `TestOneReplicaCannotKeepAPollFromItsRelease`.
- ledger: one release, named 256 times in a message, was checked 256 times, in a call that waits for no turn. Test: `TestAMessageReleasesAPollOnce`.
- stream: members began a new handshake twice a second with a gateway that was [only busy](speed-after-sealing.md#six-cores). Test: `TestABusyGatewayIsDialledOnce`.
- gateway: a new gateway that dialled its fellows before they had the settings that name it stayed a stranger to them for good, and its requests for pieces hung. [Found by CI](ci.md#a-no-that-was-remembered). Test: `members.TestAKeyThatWasUnknownWhenItDialledIsServedOnceItIsKnown`.
- replica: one whose keys' disk hung, or that was still applying a copied log, [counted as a signer](cosigning.md#answering-is-not-signing), so deadlines ran while no proof came. The second could lead, and then nothing was drawn. Tests: `core.TestTimeWithHungDisksIsAnOutage`, `TestAReplicaThatIsCatchingUpNeitherCountsNorLeads`.
- replica: damage that applying met made it [give up the only copy](damaged-disks.md#what-we-chose) of confirmed entries. Test: `TestDamageThatApplyingMeetsLosesNothing`.
- console: a replaced link's message waited behind the whole roll's, which at the default rate is hours with the old link already dead. Test: `organiser.TestDesk`, "one voter's message goes before the roll's".
- cli: `poll voters --only not-voted` listed nobody without `--csv`. Test: the script `invite`.
- web: in WebKit a question's heading sat across its card's border. No test: [only Chromium is driven](console.md#a-third-look).
