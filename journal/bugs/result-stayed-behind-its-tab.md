# The console stayed on the turnout when the result came

**Showed.** `TestTheConsoleMovesAClose` failed once in CI. The poll was complete, and the page was on its Turnout tab.

**Cause.** Only the page's own refresh moved to the result. Closing a poll also has the page drawn again, and if the tally was quicker than that drawing, no refresh ever saw the stage change. Faster tallies would have made it common.

**Fix.** Each drawing compares the poll's stage with the one on the screen.

**Test.** `TestAResultIsShownWhateverDrawsThePageAgain`.
