# A change that was repeated in a later login undid a later one

**Found by** an independent test of the voter's command, before any release had it.

**Showed.** `vote --change` was counted, the vote was changed again on another device, and the first command was run once more in a new login, as a script would. It exited with 0, and the earlier choice counted. Version 3.1 refuses it.

**Cause.** [Marks now end with the login](second-answer-said-counted.md), so the command cannot tell a repeat from new answers. It took them for new ones, and replaced whichever ballot was the last.

**Fix.** Answers that may be a repeat replace only the folder's own last change, which undoes nothing. If another has come since, they are refused, and the error names the way on: another folder. Answers that are typed at the prompt are never a repeat.

| Not chosen | Why |
|---|---|
| Take all such answers for a repeat, as 3.1 does with no marks | A folder would allow changes in one login only, and on Windows a single one |
| Refuse once, and replace at the next run | A script's next run would undo the change |

**Cost.** A true repeat uses up a turn. A sound change is refused if it is given as arguments, in a later login, in a folder whose own change was replaced elsewhere.

**Also.** A `.notice` stayed for good if its change could no longer be made, and with the code and the pass showed the answers. It is now deleted.

**Tests.** `TestAChangeThatIsRepeatedInALaterLoginUndoesNoOther` and `TestAChangeThatCanNoLongerBeMadeLeavesNoNotice` fail without the fix. `TestAChangeThatIsTypedInALaterLoginIsNoRepeat` holds the other side.
