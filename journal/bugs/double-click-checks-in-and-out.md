# A double click checked a member in and out again

**Found by** an independent test of version 4.0.

**Showed.** A double click on "Check in" left the member absent, in 8 tries of 8. Under the filter "Absent" it checked in the next row too. That feeds the quorum and the majority. A browser test had also once lost a click during a redraw.

**Cause.** The console answers within a few milliseconds, and its lists reuse their buttons. The page dropped the second half of a double click only if the first one's button had gone. And a redraw could come between a press and its release.

**Fix.** Any click that begins some work drops the other half of a double click, wherever that lands. Lists, pages and the import's findings are not drawn while a control is pressed. A button is never reused for one of another id.

**Cost.** Two clicks within half a second and 40 pixels count as one, even if both were meant. The browser tests wait that long between such clicks.

**Test.** `TestEachClickInTheConsoleActsOnceOnWhatWasUnderIt` in `web/browsertest`.
