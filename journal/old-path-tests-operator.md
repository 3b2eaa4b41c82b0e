# The operator's deleted tests, and what replaces them

Operators no longer certify, store, repair or entrust ballots. Each harm below can still happen; its tests are in `node/box` unless another package is named.

| Harm | Deleted | Now |
|---|---|---|
| A ballot is signed for that is not on a disk | `TestNoSignatureWithoutADisk`, `TestFailedDiskConfirmsNothing`, `TestAPieceWhoseSyncFailedIsNotHeld`, `TestPiecesAreSyncedBeforeTheyAreFound`, `TestNoRunOfFaultsCostsAConfirmedPiece`, `TestAnAppendThatFailsIsTakenBack`, `TestBugATornRecordSwallowsTheNextPiece`, `TestConcurrentPuts` | `TestABoxSignsNothingThatFailedToSyncAndSparesItsReplica`, `TestReceiptsSurviveAPowerCutAtEveryBox`, and `store`'s `TestNoPowerCutLosesWhatMustBeKept` |
| A false ballot is signed for | `TestCertify`, `TestAClosedJobIsRefusedWithoutKeepingItsKey` | `TestABoxBelievesNoGateway` |
| A gateway fills a disk with ballots that are never taken | `TestReshuffledBallotsAreBoundedAndStillCount`, `TestQuota`, `TestBugTwoOwnGatewaysCannotPassTheQuota`, `TestBugAGatewayCannotTakeOverAnothersQuota` | `TestAGatewayCannotFillTheDisk`, `TestAGatewayThatIsOverItsQuotaCannotFreeAnothers` |
| A lost disk loses ballots | `TestWipedMembersRepairThemselves`, `TestOthersTakeOverFromMembersWhoStayAway`, and the other tests of repair, stand-ins and stuck repairs | `TestOldBallotsOutliveThreeOperatorsAndEveryBoxsDisk` |
| A ballot is taken after its signer has lost it | `TestBugABatchThatIsAcceptedLongAfterItsSignerLostItIsNotRepaired`, and the three like it | `TestABoxIsNotLevelWhileItsOldWordCanStillBeLogged` |
| Rot goes unmended | `TestDamageIsMendedWithoutARestart`, `TestEveryDamageToADataFolderIsMended` | `TestFlippedBitsAreMended`, `TestABoxTakesOnlyTruePiecesAndPoolsThemWithTheOthers` |
| Damage or a misread in an operator's file costs more than one piece | `TestTornTail`, `TestDamageCostsOnePiece`, `TestBugAMisreadDestroysAPiece`, `TestDamageIsNotTakenForALaterVersion` | `piecestore`'s `TestDamageOrATornTailCostsOnePiece`. It opens files only to read |
| A leaver takes the last pieces with it | `TestFiveOfElevenLeaveAndThreeMoreDisksAreLost`, `TestBugOneReplicaCannotEndAHandOver`, and the other tests of heirs | `TestALeaverHandsOverOnceNoBoxWantsItsPieces`. Its own files, and no replica, say which polls it has |
| Ballots outlast their retention, or go before it | `TestUnacceptedAndExpiredPiecesAreDropped`, `TestBugAPollWithLostBallotsKeepsItsOtherPiecesPastItsRetention`, `TestADamagedFileIsRemovedAtTheEndOfItsRetention` | `TestOldBallotsGoAtTheEndOfTheirRetention`, and `piecestore`'s `TestOnlyAJobsOwnFilesAreListedAndRemoved` |
| Pieces go by one clock, or one replica's word | `TestNoPieceIsDroppedUntilTheLedgerHasToldTheTime`, `TestNoPieceIsDroppedOnOneReplicasWord`, half of `TestBugAWrongClockAloneDropsNoPieces` | Only in part: dropping uses the proved record and the two clocks that erasing does, which `operator`'s `TestErasingWaitsForBothClocksAndEveryLeaf` and `TestOneLiar` test |
| A liar stops or spoils a repair | `TestBugOneReplicaCannotHavePiecesOverwritten`, `TestBugOneReplicaCannotStopARepairForGood`, and the four like them | For a lying box, `TestABoxTakesOnlyTruePiecesAndPoolsThemWithTheOthers`. Lists of batches are proved, and agreed by Q replicas; no test has a replica lie about one |
| A disk hangs unseen | `TestAnOperatorWhoseDiskHangsIsNotReady` | `operator`'s `TestAProbeThatHangsIsAnsweredForAndNotRepeated` |

These harms are gone, since no ballot waits for a member and no gateway talks to one: those of `streams_test.go` and `closes_test.go`, `TestBugOwnGatewaysCannotTakeAnOperatorsMemory`,
`TestBugAMemberThatLostThousandsOfPiecesIsRepairedLate`, and `ledgerclient`'s three tests of a member that returns late to a closing poll. An operator lists no earlier polls, so `TestBugANewcomerListsNoPolls` went too.

One check was dropped with no successor. `TestAMemberThatLostItsKeySaysSo` wanted no receipt for a ballot in a poll that too few members can decrypt. Boxes do not know of lost keys, so such a ballot now gets one.
Another is weaker. A member used to write lost key files again before it signed a batch; now it does so at its next heartbeat, and `TestSecretsThatGoFromUnderARunningMemberAreWrittenAgain` waits for that.

## Anchors

No node can be made to request a poll of version 2, so these could not stay.

| The harm | Was tested by | Is tested by |
|---|---|---|
| A member that restarts cannot use what it prepared | `TestSharesAreAnchoredEvenIfTheMemberRestarted` | `TestAPollOutlivesItsEpochKeys`, and the recorded networks for anchors |
| Those first in line die | `TestAPollOutlivesTheMembersThatAnchored` | `TestUnpreparedSparesStepInForTheDead` |
| One total is decrypted for two sets of groups | `TestOneTotalIsNotDecryptedForTwoSetsOfGroups` | A total of version 3 binds its plan, so `TestRolledBackLedgerGetsNoSecondDecryption`. For version 2, `TestOneTotalWithOtherGroupsWithheldIsAnotherDecryption` |
| A key is erased on an anchor that its member cannot open | `TestAKeyStaysUnlessTheOpeningFitsTheLoggedAnchor` | Nothing on real nodes. It takes a carried poll, and a second copy of the member |
