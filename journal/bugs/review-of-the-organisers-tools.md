# Review: the organiser's tools, by someone who had not written them

The programs of 2.0 and 2.1 made fresh polls, registers, consoles, backups, ballots and archives, and this version carried them on.
A console's migration was killed 20 times, 14 of them with its journal on the disk, and every link stayed the same.

| What showed | Fix | Test |
|---|---|---|
| A member had one number from JavaScript's `numberOf` and another from `poll issue`, in the module's polls and in version 2's. Go could not find a member's number in the command's polls | Each request says whether it is shuffled, and every program goes by that. `Roll.NumberOf` is new | `TestAMemberHasTheSameNumberFromEveryProgram` |
| A draft with the groups "North" and "North." was launched by version 2, restored from an earlier backup, and paid for again | A launch also looks under the key that the old spellings gave | `TestADraftThatVersion2LaunchedWithOtherSpellingsIsPaidOnce` |
| With such groups, a lost register of 2.1 was refused, and one of 2.0 was made again with members in the wrong group | `poll issue` keeps apart what the poll keeps apart | `TestIssuingKeepsApartTheGroupsThatThePollDoes` |
| One tab launched what another had changed since the review | The launch names the digest that was reviewed | `TestADraftThatChangedSinceItsReviewIsNotLaunched` |
| In a BLT file that lacked one name, the later names moved up, so `count` named the wrong winner | The title is needed, though it may be empty | `TestErrorsNameTheLine` |

**Left.** A JavaScript program that issues places in a new poll, and not `numberOf` them, disagrees with a register that the command makes from the same roll.
Translating for it, as Go does, would have `poll issue --replace NUMBER` revoke somebody else.

## A second pass: each fix's first case, and its neighbours

These ran on devnets of real processes, in edition 2.

| Fix | Tried | Outcome |
|---|---|---|
| Unread weights | `--json`, `--quote`, `--skip-bad-rows`; a new file in a draft whose doubts were settled; 17 columns | The first case held. **Fixed:** 12.5025%, CHF 500, 85 m², 5 Stimmen, 125 / 1000, '5, Arabic digits, and a column that is mostly dashes all gave everyone weight 1. `TestEachDoubtStandsUntilItIsDecided` |
| Hidden rows and errors | 9 workbooks written by hand, 16 errors | The first cases held. **Fixed:** a height of `0.0`; `#I/T`, `#YOK`, `#Error` and the like; the 0 saved for a formula that was never calculated. `TestACellWithNoValueIsNamed`, `TestAZeroThatWasNeverCalculatedIsNoValue` |
| Paying once | A signal after the report; a closed pipe; `--reference` | SIGKILL, SIGHUP and the rest held. **Fixed:** SIGTERM and SIGINT were ignored, so the command exited with 0 and a second run paid again. `TestAPaymentThatIsInterruptedAfterItsReportStaysSaved` |
| The minimum, and variance | Rolls of 2, 3, 7, 19, 21 and 400 | Held |
| The console's secrets | A killed console of 2.1 with its log and a copy from before a restore; a new password; both kinds of backup; an old backup restored both ways | Held: the keys and password were found before the migration, and afterwards only in 2.1's own backup |
| CSV, and deleted rolls | The command's result and the console's voters; a deleted poll, a deleted draft and a replaced roll | Held. The explorer's CSV was not tried |
| Headlines | Two auditors with a tie, a motion, a budget, a cycle; in text, the report and the explorer | Held |
| Reminders | One before the invitations; past and late dates; while paused; after cancelling | Held, through the API. The page's wording was not tried |
| Double taps | Two and three taps, and a finger that drifts, in Chromium | Held |
| Cancelling | Text, JSON, twice, the balances, the explorer's list | Held |
| Who is present | Six members of 11 paused | Held in `poll show` and the explorer. The console was not tried |
| Timeouts | 15 commands with `--timeout 5s`, and two replicas of three paused | Eleven took 5 or 6 s. `results`, `audit` and `export` of a complete poll took 10 or 11 s. `vote` waits on once a gateway has the ballot, as it is meant to |
| Signers, HTTPS and capacity | Plans for 2 to 7 keepers; `http://`, `HTTP://` and no scheme | Held. `settings propose` was not tried |
| nginx | Only its own three tests | They pass |

Version 2.1's Go and JavaScript examples, and its members' site, ran against these libraries.

**Left.**

- The errors' names in other languages are from memory, and no list of them is whole.
- "500 ordinary shares" went unread, since it has the form of "1 High Street". A column now raises a doubt if every cell has the same words, or they end in shares or votes. `TestWeightsWithAUnitOfTwoWordsGoUnread`
- A deleted poll's addresses stay in a `before-restore` copy that was made while it existed, as in any backup.
- `can_decrypt` in `poll show --json` [counted members who were away](can-decrypt-counted-the-absent.md).
- In edition 2, Go's `Create` on a network of 7 operators made a poll that failed at once as `NotEnoughOperators`.
