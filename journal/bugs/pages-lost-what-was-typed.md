# The console lost what was typed or chosen

**Found by** an independent test of version 4.0, in a browser.

| Showed | Cause | Fix |
|---|---|---|
| A corrected file of members dropped the chosen columns, so everybody was mailed in English | Each file was guessed afresh | A heading that both files have keeps its use, and a chosen one that is missing is named |
| "Language" and "Member no" were not chosen, and the second was flagged as weights | The guess knew neither | It takes both. It takes the numbers only if no two rows share an address, so that the guess gives nobody a second link |
| Paper totals were lost on changing tabs | Every drawing began from the server's values | `unsent.js` sets aside what any form holds as its page is replaced, and puts it back |
| A cell that was being mended was emptied by the answer to the one before | The findings were redrawn under it | They wait until the cell is left |
| A click missed its button in a dialog | A message at the foot moved a dialog that was centred | A dialog hangs from its top. [A redraw during a click](double-click-checks-in-and-out.md) was mended before |
| An edited invitation went in English to every language | The organiser's words rightly outrank ours, and only the editor said so | The question before each sending names those languages |
| A question was removed with no undo, or lost its condition with its kind | Nothing asked or said so | The first asks, and the second says so |
| A pick of five seats launched as "Choose one" | [Seats do not set the picks](seats-changed-the-picks.md) | The launch warns |
| Moving a member wanted "South \| Rail" as text, and replaced the link though nothing changed. A newcomer got the first region, and a member with none was shown it | Two copies of the fields | One has a list for each column, and chooses for nobody |
| The room's screen missed a motion that closed by itself | Only the chair's acts were news | So is that result, and the chair can put any motion up |

**Cost.** What is typed in a form, but for passwords, stays in the tab's session storage. What is typed in a dialog goes with it, as before.

**Test.** `TestADraftLosesNothingThatWasTypedOrChosen`, `TestEveryPageAndMailSaysWhatIsSoOfAPaperElection` and `TestEveryPageSaysWhatIsSoOfAMeeting` in a browser; `TestAnotherFileIsReadAsTheEarlierOneWas`; `TestAMotionThatClosesByItselfComesBeforeOneThatOpenedLater`.
