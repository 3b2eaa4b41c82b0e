# Pages said what was no longer so, or stood in a voter's way

**Found by.** A test of version 3.1's pages in Chromium. These are the fixes that had a choice to make.

| Showed | Fix, and why |
|---|---|
| A receipt that was left open still offered a change after a change elsewhere, and after the close | It follows its poll as a form does, and looks for a later ballot every 15 to 30 s while in view. It stops a minute before the close, since a gateway of 3.1 takes a failed look-up for a voter. Only polls that allow changes pay for this |
| A withdrawn link was shown each new form, and refused only after *Cast* | The page asks at the first answer. Asking as the motion appears would add a call from the whole room at one moment |
| Another device said that no ballot had come in time | It says only that none was counted, which is all that it can know |
| The explorer said "Live" while the ledger hung | A call that brings nothing for 3 s shows the warning. A limit on the whole refresh would take a large result for a hang |
| The console's report took ballots on trust after the audit had passed | The report is saved before the audit, so the console puts the finding in as it serves it |
| *Remind them now* worked before any invitation | It warns. A refusal would stop those who send links by a mail merge |
| Two warnings filled a phone's first screen | Their titles stay, and their text unfolds |
| `seats: 3` allowed one pick | It still does, and the editor and the guide say so. Allowing three [changed who won](seats-changed-the-picks.md) |

**Not changed.** A result's CSV still has no count of ballots or weight. New columns would change every such file, which programs compare.

**Tests.** `TestPagesThatAreLeftOpenStayTrue`, `TestNothingSmallStandsInAVotersWay`, `TestAResultWithLongNamesAndManyGroupsFits`, `TestTheConsoleTellsOnlyOfMailThatWent`.
