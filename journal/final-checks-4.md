# The final checks of version 4: old data, old scripts and the wrong outcomes

A model that wrote none of version 4 played these on six cores of a machine whose load was 40 to 380. Nodes kept their data in memory, so syncs cost nothing. The scripts come from independent tests of 3.0 and 3.1, and are not in this repository.

## What was found

| Find | Since | Now |
|---|---|---|
| [A nearly full box refused shares](bugs/full-box-refused-shares.md), and a poll with receipts failed | edition 5 | mended |
| [A wait for a result outlasted the poll's failure](bugs/wait-outlasted-a-failed-poll.md), if its boxes were down | edition 5 | mended |
| `ann@me.com` and `ann@icloud.com` [got two votes](bugs/one-mailbox-voted-twice.md) | 3.1 | asked about, for three providers |
| `[1,50,2,75]` [was four options](stating-not-guessing.md#commas-in-yaml) | 3.1 | refused |
| A `poll create` of 3.1 is not known as the same command once it has taken the changelog's steps. It pays nothing, but could not finish | 4 | the changelog says to finish it first |
| `TestAMemberCountsOnceThoughTheLedgerLosesTheirReplacement` failed once, since an operator rightly exited at a ledger that was rolled back | | It rolls their keys back too. We could not make it fail again, with or without that |

The first two came in after [the scripts' last run](regressions-of-version-4.md), and no test in this repository saw them.

## Stored data, installing and upgrading

- **The recordings** of 2.0, 2.1, 3.0 and 3.1 pass: `go test ./internal/lab/recordings`, at d7149688.
- **By hand,** at 0a105c75 and d7149688, 3.1 founded four replicas, a shard of boxes apart, two gateways and five operators. It made ended, locked and open polls, receipts, archives, a weighted register with a leaver and a new link, a motion in German, a console with two polls, a roll and a draft, and its backup.
  We upgraded one node at a time, with a vote by 3.1 after each. In the first run a box took 10 s to be ready, and any other node under a second. Edition 5 began by itself, and `doctor` passed.
  Every result and link was the same, and every archive and receipt was accepted. A change code of 3.1 worked, open polls ended with the right totals, and reminders went to the seven who had not voted. The keepers were named, and all outlived a total outage. 3.1 then refused the console's folder, as the changelog says. The first run's check of receipts had a wrong command.
- **On a fresh clone** of d7149688, `make demo` passes. After `go install`, with the clone moved away, the README's lines worked in an empty folder, as did `results` and `audit`. Chromium showed the explorer, a result, the voting page and the console.

## The 146 scripts for the bugs of 3.0

| Build | Scripts | Hold | Show their bug | Cannot run |
|---|---|--:|--:|--:|
| a5ac05d5 | unchanged | 135 | 4 | 7 |
| b64e8650 | seven take their step, and one is aimed again | 144 | 1 | 1 |

Six cannot run without [the changelog's or the runbook's step](regressions-of-version-4.md#stopped-by-a-change-that-was-meant), and hold with it. The seventh still cannot catch the added voter whom it needs to lose. These four showed:

- **A disk at 96%.** The first find. The unchanged script now holds.
- **A flipped bit in a ballot's proof.** The box's first file now has dealings, so the bit fell in the only copy of one, and the poll failed. One keeper has nothing to mend that from. The second find came of it. Aimed at the ballots' file, the script holds.
- **A transfer that is killed as it exits** paid twice, at the 19th try. [That window is known](bugs/paid-twice-after-the-report.md), and `--reference` closes it.
- **A replica dies as a handover begins.** [That is open](bugs/death-in-a-handover.md).

The transfer's script held in the second run only because none of its kills hit.

## The scripts for the faults of 3.1

The nine for providers, browsers and rolls hold at a5ac05d5, and the weighted poll that showed a vote is refused. The rest ran at d7149688, with their load program ported to the packages that moved.

| Stress | Outcome |
|---|---|
| New polls, with one shard of two dead | Holds: all six went to the other |
| 450 requests at once, with no draw window | Holds, twice: 133 and 130 got keys, and none failed. The other 320 of the second run were refused as `NetworkFull` |
| 200 `poll create` at once, which we added | 189 opened. **11 were refused, unpaid,** since the line grew after their quotes. The command does not ask again with a draw window, as the Go library does |
| A crowd of 14,000 at one core | Holds: all had receipts within 60 s |
| Crowds of 10,000, 12,000 and 14,000 beside five small polls | Every result warned. **But 3, 2 and 4 of 20 timely voters were lost,** so the stricter form, which allows no loss, fails |
| 21 of 40 operators are gone for good | **Still shows:** new polls are refused. It holds after the runbook's `--dormant-after 1m` |

## The eleven wrong outcomes, losses and leaks

We took each fix out, by one change to its function, and saw the test below fail. Those in brackets were not tried so.

| Item | Holds? | Test | Still open |
|---|---|---|---|
| 1. Sides, decimal marks, prices | yes | `TestAMotionsSidesAreStatedAndNeverGuessed`, `TestNoRowSettlesTheDecimalMarkOfAnother`, `TestAnOptionIsNotSplitAtItsThousands` | `[1,500]` and `[5,250,500]` are taken as lists, by design |
| 2. The pages | in edition 5 | `TestAnEndedLinkChangesNoVote`, `TestAnExtensionExtendsThePromiseInEdition5`, (`TestASharedPhoneSaysWhoseVoteItIs`, `TestAPollIsSetAsideOnlyIfItSaidSoAndIsShort`) | `TestBugAnEndedLinkChangesAVoteInEdition4` |
| 3. One mailbox twice | yes | `TestOnePersonUnderTwoSpellingsOfAMailboxIsADoubt` | aliases that no roll shows |
| 4. An opening rush | **the warning only** | `TestAResultWarnsIfCallersWaitedToBeRead`, (`TestTheWarningOfTheCapOutlivesEveryGateway`) | `TestBugAnOpeningRushLosesOtherPollsVoters`, `TestBugRestartsLoseTheWarningOfTheCapInEdition4` |
| 5. The wrong poll; changes out of order | with no node of 3.1 | `TestARestartHidesNoMotionOfAnotherAccount`, `TestTheEarlierOfTwoChangesInAnOutageNeverReplacesTheLater` | `TestBugNodesOfVersion31HideAnotherAccountsMotion` |
| 6. Unexplained losses; a handover's pause | **in part:** `brownout`'s were [the lab's](bugs/ballots-waited-in-the-lab.md) | `TestAVoterWhoKnowsOfAHandoverIsCountedInItsPause` | `TestBugARestartForgetsAVoterWhoIsNotYetGivenUp`, `TestBugReplicasThatRestartOnVerySlowDisksLoseVoters`, and [some that nobody traced](../docs/known-issues.md#with-no-test-yet) |
| 7. Witnesses | yes; two scripts met them | `TestAWitnessKeepsTheGateShutOnOldDisks` | an old disk that no gateway notices |
| 8. Long polls | by its test alone | `TestALongPollGetsALargerCommitteeWhereItCan` | |
| 9. Erasing, leavers, `fullfsync` | by its tests and one script | `TestCommitsFlushTheDriveOnAMac`, (`TestErasingWaitsForEveryLeafAndNoClock`) | no Mac was tried |
| 10. Five defaults | yes | `TestNoNumberOfHoldersHidesAWeight`, `TestAVotersFolderAndPassShowNoVoteAfterTheirLogin`, (`TestALockedResultIsNotStoredInPlainText`) | |
| 11. Providers and browsers | against mocks | the nine scripts, (`TestWhoIsAdmitted`, `TestAMeetingOnOddDevices`) | no real provider or phone |

## Like inputs

- **Weights:** 43 spellings, with no mark and with each. None was misread.
- **A poll's file:** 38 motions, lists and costs gave one find. `for: "No, keep it"` is taken, since the organiser named the side, and voters see "For" before it.
- **Mailboxes:** of 31 pairs, 26 were refused. The other five were the find.
- **Files as people save them:** no value was misread in 66 variants of a roll and 32 of a poll's file.
- **A shared phone,** in an election, a meeting and a single poll. One member ticked and left, a second pressed Back and then cast offline, and a third voted before the second came back. Nobody saw another's ticks, each screen named its holder, and all four totals were right.
