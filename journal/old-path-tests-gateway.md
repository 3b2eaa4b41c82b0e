# The gateway's deleted tests, and what replaces them

The gateway's line, lobby, marks, names, holds and streams are gone. Each harm below can still happen. Its tests are in `gateway/casting` unless another package is named.
A deleted file stands for all its tests: `line/room` is `gateway/line/room_test.go`.

Porting found [one old bug again](bugs/stale-search-refuses-a-ballot.md). The tests that ran on processes now run in `lab/bubble`.

| Harm | Deleted | Now |
|---|---|---|
| A voter who came in time is lost to an outage | `TestWhoeverIsInLineAtTheCloseIsCounted`, `TestWhoeverArrivedInTimeHoldsThePoll`, `TestABallotThatCameBeforeItsPollWasKnownHoldsIt` | `TestAnOutageOverTheCloseLosesNobody`, `TestRandomFaultsAtTheClose`; `awaited`'s `TestWhatCameInTimeHoldsUntilItIsChecked` |
| … or with their gateway | most of `failing`, `line/tickets` | `TestOnlyItsOwnTicketLetsABallotInAfterTheClose`, `TestHowLongASealWaitsForAnUpload`, `TestARestartAtTheCloseLosesNoTicketAndLetsNoStrangerHoldThePoll`, `TestAGatewayThatIsToldToStopFinishesWhatItHas`; `sim`'s `TestOneGatewaysFailureLosesNobodyInLine`, `TestOneGatewaysFailureLosesNoSlowVoter`, `TestAGatewayThatIsCutOffFromTheReplicasLosesNoSlowVoter` |
| Voters are lost, and the result does not say so | `TestBugAResultDoesNotSayThatAGatewayDiedWithItsLine`, `TestGatewaysThatStoodStillAtTheCloseSaySo`, `paused`, `pulse` | `TestASealNamesAGatewayThatDiedWithABallot`, `TestAPollThatIsCutShortSaysSo`; `sim`'s `TestAGatewayThatStoodStillAtTheCloseLeavesAWarning`, `TestAGatewayThatStoodStillPromisesNothing` |
| A dead or flapping gateway holds a seal | `TestADeadGatewaysHoldLapses`, `TestALoneReplicaSealsWithEveryGatewayDead`, `TestBugAGatewayThatKeepsRestartingHoldsTheSeal` | `sim`'s `TestWithNobodyMissingADeadGatewayDelaysTheSealByUnderFourSeconds`, `TestALoneReplicaSealsWithNoGatewayLeft`, `TestAGatewayThatKeepsRestartingCostsNoVoterAndLittleTime` |
| The ledger does not hear a working gateway | `holds`, `moved` | `TestAFalseLeaderCannotEndAGatewaysRun`; `awaited`'s `TestEveryBeatSaysAllAndIsLaterThanTheLast`; `gateway`'s `TestOneHeaderFromAStrangerStallsWhatAGatewayRelays`. None has replicas that have moved, or round trips of 4 s |
| A bad ballot costs other voters | `Test…CostsNobodyElse`, `heavy`, `line/heavy`, the clashes of `line/line` and `line/batch` | `TestRefusedBallotsCostNobodyElse`, `TestClashesCostNobodyElse`, `TestABallotThatNoBoxKeepsHoldsUpNoOther` |
| A counted ballot is refused, or a refusal has the wrong name | `TestRefusalsAndResending`, `TestAVoterWhoWasInLineIsNeverTooLate` | `TestABallotGetsItsReceiptAtAnyGatewayAtAnyTime`, `TestJunkIsRefusedByNameAndHoldsNothing`, `TestACountedBallotIsRefusedOnceItsPollIsOld`, `TestHowLongASealWaitsForAnUpload` |
| Too few disks acknowledge a ballot | `TestBallotWaitsForAThreshold`, `TestNoBatchGoesToFewerThanAThreshold` | `TestReceiptsOutliveOneBoxAndVotersOutwaitTwo` |
| One replica has a ballot refused, or hides a poll or the settings | `polls`, `follow`, `hint`, `swamped`, `TestNoRefusalIsBelieved` | `TestALyingKeeperCostsOnlyTime`; `follow`'s `TestALyingReplicaCostsOnlyTime`; `sim`'s `TestAFalseRefusalReachesNoVoter`, `TestALiarAndADeadReplicaHideNoPoll` |
| False polls or a hung replica hold up a true poll | `fetch`, `strangers`, `TestBallotsThatWaitForAPollAreSharedByCaller` | `TestABallotIsNotRefusedOnAnAnswerFromBeforeItCame`; `gateway`'s `TestBallotsForUnknownPollsUseUpOnlyTheirSendersShare`; `sim`'s `TestAReplicaThatHasJustStoppedApplyingKeepsNoPollShut`. None evicts an upload that waits for its poll |
| Some polls keep another's voters out | `room`, `line/room`, `line/lobby`, `line/marks` | `TestStubsOfSomePollsShutNoOtherOut`, `TestBallotsThatAreNeverTakenStopNoOtherPoll`; `queue`'s `TestPollsTakeTurnsAndClosedOnesEveryOther`, `TestWhyAnUploadIsRefusedUnread`; `awaited`'s `TestOnePollCannotFillTheMemoryForVoters` |
| An overload wastes work, and loses voters | `line/pace`, `line/press`, `line/slow`, `slow`, `knock` | `TestACrowdAtTheCloseIsCountedThroughFullQueues`; `queue`'s `TestACrowdKeepsTheBoxesBusyAndTheQueueShort`; `bundler`'s `TestTheWindowFindsTheBoxesPace`; `sim`'s `TestVotersWhoFindTheQueueFullAreCounted`. None has boxes on thin links |
| A wrong clock misjudges a close | `TestAnEarlyArrivalIsJudgedByLedgerTime`, `TestBugAStepBackOfTheClockHangsTheGateway` | `gateway`'s `TestAGatewayClosesPollsByItsOwnClock`; `awaited`'s `TestAClockThatGoesBackReopensNoPoll`. None has a ballot come before a wrong clock is set |
| Gateways cannot be replaced | `settings` | `TestReplacingEveryGateway` |
| Answered ballots stay in memory; late ones crowd out look-ups | `line/memory`, `line/fates` | `TestLateVotersHoldUpNoTimelyOne`. `TestRefusedBallotsCostNobodyElse` reads the gateway's own count, and not its heap |

These harms are gone, since no gateway talks to a member: those of `net/stream`, `gateway/members`, `repair`, `unreached` and `line/report`.
So are those of `TestKnocksThatWaitLeaveRoomForThePage`, since no knock waits, and of `TestAStrangerPaysForTheTicketsThatItShows`, since a ticket is verified only with a signed ballot, or every 0.4 s of a known voter's slow upload.

Three open bugs went with their mechanisms: the lobby's churn, members on slow links, and slow repairs. `TestBugBallotsInLineAreLostToAnOutageThatOutlastsTheSeal` is still open, with boxes in the committee's place.
