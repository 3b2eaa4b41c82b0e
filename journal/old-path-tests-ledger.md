# The ledger's tests, from batches and holds to bundles and beats

The node's tests have one fixture. It plays members, a gateway and the boxes, so `vote` sends a bundle, and `close` beats and offers a total.
Tests of anchors, revocations, enlargements and frozen sums need a poll of version 2, which no node sells any more. `newOldCluster` holds real replicas in edition 2,
logs what version 2 would have, and lets them upgrade. A recording would not do, since each test needs its own poll and its members' secrets.

Tests whose mechanism is gone are matched here by harm, a file at a time. Their limits were not compared one by one.

## A poll is sealed early, or late, or over a voter whose gateway failed or restarted

Gone: `TestGatewaysHoldByDefault`, `TestTheLeaderSealsAtOnceButNotBeforeTheClose`, `TestAFollowerCarriesAReleaseThatMissedTheLeader`, `TestAHoldLapsesAtAQuorum`, `TestALongSilentGatewayDelaysOnlyByTheWaitForTickets`, `TestSilenceCountsOnlyWhileAReplicaListens`, `TestAStarvedReplicaWaitsLonger`, `TestManyDeadGatewaysDelayNoOtherPoll`, `TestTheSealWaitsForAFailedGatewaysVoters`, `TestTicketsDelayNoPollWhoseGatewaysAreWell`, `TestAGatewayThatFailsLongAfterTheCloseLeavesItsVotersTime`, `TestBugASealThatWaitsForTicketsIsOverdue`, `TestBugTheSealDoesNotWaitForASlowVotersTicket`, `TestTheSealWaitsLongerOnlyForAVoterWhoIsMissing`, `TestARestartedGatewaysVoterIsWaitedFor`, `TestARestartedGatewayWaitsForItsVoters`, `TestAGatewayThatKeepsRestartingHoldsTheSealOnlyForItsVoters`, `TestBugAGatewayThatRestartsBeforeItCanReleaseHoldsTheSeal`, `TestNamedVotersDelayNoPollWhoseGatewaysAreWell`, `TestBugTheSealIsOverdueForAVoterWhoHasLeft`.

Now: Rules: `TestWhenAPollIsSealed`, `TestAPollsOwnGatewayCountsForItAlone`. Simulation: `TestOneGatewaysFailureLosesNobodyInLine`, `TestSilenceDuringAnOutageDoesNotCount`, `TestWithNobodyMissingADeadGatewayDelaysTheSealByUnderFourSeconds`, `TestAGatewayThatKeepsRestartingCostsNoVoterAndLittleTime`, `TestTheOnlyGatewayHasTimeToComeBackForItsVoters`, `TestALiarBehindAHungLeaderEndsNoRun`.

## A ballot with a ticket is sealed over, or the wrong gateway is named

Gone: `TestBallotsWithTicketsAreWaitedForUntilTimeRunsOut`, `TestAGatewayThatFailsAtTheLastMomentIsNamed`, `TestAReplicaThatHasJustWokenDoesNotSealOverTickets`, `TestAReplicaThatCannotHearTheSurvivingGatewayLeavesTheSealToOthers`, `TestALeaderThatCannotHearTheSurvivingGatewayDoesNotDelayTheSeal`, `TestBugAReplicaThatRestartsForgetsWhoIsMissing`, `TestAPeerThatMissesAVoterHoldsOnlyReplicasThatWereAwayAndNotForLong`, `TestBugReplicasThatAllRestartForgetWhoIsMissing`, `TestBugTheLogLacksTheReleaseOfAGatewayThatHeldNothing`, `TestARestartedReplicaIsToldOfAMissingVoter`.

Now: Who is awaited is now in the log, so no replica can forget it. Simulation: `TestTheSealWaitsForTicketsThatAreInLine`, `TestTicketsInLineAreCountedOrThePollIsCutShort`, `TestAReplicaThatWasAwayAtTheCloseLosesNoSlowVoter`, `TestAGatewayThatStoodStillAtTheCloseLeavesAWarning`.

## A slow voter is lost

Gone: `TestTheSealWaitsForASlowVoterWhomNoGatewayCouldName`, `TestBugASlowVoterWhomNoGatewayCouldNameIsLost`, `TestTheSealWaitsForAVoterWhoseTicketIsSlowToCome`, `TestBugAVoterWhoseTicketIsSlowToComeIsLost`, `TestWithEveryGatewaySilentTheSealWaitsLongOnlyForAMissingVoter`, `TestAGatewayThatIsHeardAgainIsNotSealedOver`.

Now: Simulation: `TestOneGatewaysFailureLosesNoSlowVoter`, `TestAGatewayThatIsCutOffFromTheReplicasLosesNoSlowVoter`, `TestATicketThatACutHoldsBackComesAfterTheSeal`.

## One gateway keeps a voter out, or a rush falls on one gateway

Gone: `TestStripes`, `TestAPollBeginsAtAsManyGatewaysAsItsRateNeeds`, `TestStories`, `TestOnlyABallotThatMayBeInLineIsCopied`, `TestOneSoundGatewayIsEnough`, `TestADeadGatewaysVotersSpreadOverTheRest`, `TestABallotGetsThroughALinkThatHasSlowed`, `TestABallotIsSafeOnlyWhileTwoGatewaysHoldThePollForIt`.

Now: net/casting: `TestStripes`, `TestAPollBeginsAtAsManyGatewaysAsItsRateNeeds`, `TestStories`, `TestOneHonestGatewayIsEnough`. Simulation: `TestAFalseRefusalReachesNoVoter`.

## Sealing costs the replicas too much

Gone: `TestAGatewaysCallTouchesOnlyItsOwnClosedPolls`, `TestASealIsProposedAgainOnlyWithNewsOrOnceItHasEnded`, `TestEachReplicaProposesOneCopyOfASealAndOnlyIfTheLogLacksIt`, `TestAMessageReleasesAPollOnce`, `TestAGatewayWhoseReleasesAreFalseMustWait`.

Now: Nobody proposes a seal now: the rules work it out. `TestBeatsAreCheapAndHoldAPollThroughTheLossOfALeader` (bubble), the false beats of `TestTheLifeOfBoxedPolls`, and `TestAGatewayWhoseBeatsAreFalseMustWait`. False releases were rationed and false beats were not, so that ration was added.

## A rush leaves no time for the tallies

Gone: `TestAnOverloadIsPressedAfterItsClose`, `TestNoPollIsPressedWhoseTallyGainsNothing`, `TestAPollThatHasItsAnchorsIsNotPressedWithTheRest`, `TestAPollWithTimeToSpareIsNotPressedWithTheRest`, `TestPollsThatHaveADayToBeTalliedPressNoOther`.

Now: Replicas press no gateway now. The nearest is the simulation's `TestLimitsInASurge`, which is **not as strict**: it does not cover many tallies that compete.

## A hung or loaded leader holds ballots up

Gone: `TestBatchesGoRoundTheReplicasOnlyWhileTheLeaderIsBusy`, `TestABatchLeavesAHungLeaderAfterASecond`, `TestALookUpLeavesAHungLeaderAfterASecond`, `TestABatchIsNotSentTwiceToALoadedLedger`, `TestOnlySoManyBatchesAreUnderWay`.

Now: `TestALookUpLeavesAHungLeaderAfterASecond`, `TestALookUpIsNotSentTwiceToALoadedLedger`, `TestInARushABundleWaitsOutAHungLeader`, `TestAReplicaWorksOnASecondsWorthOfBundles`, and the simulation's `TestLimitsWithALeaderWhoseDiskHangs`. **Not replaced:** the client neither spreads nor bounds bundles, and sends one to a second replica after a second, whatever the load.

## A false or repeated ballot is counted

Gone: `TestBadBatchesSharesAndResults`, `TestABatchThatIsRefusedTakesNoPlaceInTheIntake`.

Now: `TestBadBundlesSharesAndResults`, `TestABundleThatIsRefusedTakesNoPlaceInTheIntake`. A true bundle that is sent again does take a place; only its gateway can send it, and vain rows are rationed.

## Narrowed, or not replaced

- `TestSmallGroupsAreNeverDecrypted` checks what the seal withholds, and that a share of other sums is refused. Which sums there are is now the boxes' work, so it no longer publishes the groups' counts.
- `TestBugAFinalPollsNotesAreReadStale` needs a poll that was sealed on a lapse just before the upgrade. The barrier that it tested stays in `notesOf`, with no test.
- `TestATicketIsForOneBallotOfOnePoll` and `FuzzParseTicket` went with version 2's tickets.
- `BenchmarkClose` made its shares before the close. A share is now bound to the seal, so it cannot.
- `TestOnlyAMemberGetsATurnToAnchor` now expects that no anchor is asked for, as in every carried poll.
- `TestAJobsLife` reads who has voted from the rows, since a poll with rows gives no serials.
