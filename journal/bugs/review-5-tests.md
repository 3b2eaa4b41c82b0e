# Fifth review: the tests that were changed, by somebody who did not change them

Every test, golden file and checker that was changed or deleted between e0b4910e and 25ae26d3 was read. No workload or seed changed.

**As strict, or stricter.**

| Change | Verdict |
|---|---|
| The simulation's limit at the gate | Stricter: the 3 s for a failed peer are gone. |
| The seat's `liar` scenario | Both times are earlier, and still exact. |
| `TestOutboxOfAStalledPeerIsBounded` | The same bounds. Its messages must differ, now that copies are dropped. |
| `TestParseAnswer` | It wants a refusal where it wanted a guess, and `#4` still gives the option. |
| `TestOddDevicesAndOneLiar` | It wants the true cause, a cancellation, where it wanted "closed". |
| `restoredVoters`, `TestARegisterThatIsOvertaken…` | One more step, which the product now asks for. Every check is kept. |
| The outside check's errands and twins | They answer the console's new question, and no rule of the checker changed. They would not notice a needless question; `TestADeskAsksNothingAboutItsOwnReplacements` would. |
| The watch's `breakAfter`, the ledger's `cost_test.go`, `TestFillingTheNetworkIsUnaffordable`, the browser's tests | Every check is kept. |

**Corrected.** The simulation's `checkAnswer` took a voter who had only found the line full for one who was in it. It now lets that voter be told `NotCounted`, if the release counts somebody as turned away. That one case failed before and passes now. For any other voter it is unchanged.

**Looser, and mended.**
- `TestAMemberRemembersItsLossAcrossARestart` is stricter about the note on the disk. But a gateway now sends the batch again, so it and `TestBugABatchThatIsAcceptedLongAfter…` both passed with the operator's `lookOut` taken out. `TestAMemberLooksOutForALostBatchThatNoGatewaySendsAgain` fails without `lookOut`, and fails if the note is not read.
- The test of trickling paths moved to `ledgerclient`, where it goes through `WriteBy`, but has two such paths where the old one had three. The old one is back beside it.

**Expected failures that now must pass.**

| Bug | What is left of it |
|---|---|
| A failed peer keeps a replica at the gate | Same seeds, tighter limit. Another cause has `TestBugAnElectionOnSlowLinksKeepsAReplicaAtTheGate`. |
| Thousands of lost pieces | Same load and limit, but heavy, and not run in this review. A larger loss has `TestBugAMemberThatLostTensOfThousandsOfPiecesIsRepairedLate`. |
| A copy of a disk lacks a waiting batch | It waits 90 s, not 30, but wants sound pieces and always runs. Without the fix the wait is half an hour. The fix is the gateway's, so one of version 2.0 does not have it. |
| A watch gets no further within an entry (renamed) | Stricter: one poll a stream. A reader of version 2.0 sends no part, and gains nothing. |
| A refused revocation is answered as done | The same test. After it has expired, `TestBugARefusedRevocationIsAnsweredAsDoneOnceItHasExpired`. |

**New skips.** None under CI but the operator's new tests under `-short`, as all that start processes there. Three tests of cuts skip without socket filters, which CI makes a failure. One test is no longer heavy.

**Failures by chance.** An expected failure that passes is only logged, so none can fail CI that way. 34 tests that start processes or use the real clock ran 1 to 15 times, seven packages at once on one core, and all passed. The browser's were only read.
- `TestACrashAfterInstallingDeletesTheSnapshot`, an old test, failed a run of CI with `open db/000023.sst: no such file`. It copied the folder of a stopped replica whose database still deleted files. It now holds the disk still for the copy. What it checks is unchanged.
- `TestWhoHasVotedIsReadAgain…` gave a gateway that lags 100 tries with no pause. It now has a minute.
- `TestBugAnOperatorStaysWithGatewaysThatHang` spent part of each try's 5 s on listing the batch. It lists it beforehand.
