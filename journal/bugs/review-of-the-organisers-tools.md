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
