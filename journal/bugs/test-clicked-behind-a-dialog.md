# A test of the console's mail clicked behind a dialog

**Found by.** One run of CI, under the race detector on a crowded machine.

**Showed.** `TestTheConsoleTellsOnlyOfMailThatWent` clicked "Send 5 invitations", and nothing came of it: no dialog, no invitations and no pause.

**Cause.** The test went on once the reminders were in its mailbox. But their dialog stays until the page has its answer, and a click at a place behind it is lost. With that answer held back for 12 s, the test lost that click in both of two runs. It then failed a line later, since it took the old dialog's button for the new one's.

**A guess that did not show.** The Pause button comes and goes beside that one, and could move it between the test's look and its click. Two runs that staged this passed. CI's log fits either cause.

**Fix.** In the tests alone. Every click now waits until no dialog covers its element. The test asserts what it did before.

## A button that moved

**Showed.** In the next run of CI, `TestOneDraftHoldsUpNoOtherAndARestoreNamesWhatItDrops` clicked "Restore", and nothing was restored.

**Cause.** Its bad draft is saved again every 3 s, and the error appears in the open dialog. That moves the button by 45 pixels, which can fall between the test's look and its click. With 3.5 s between those, two runs of two failed just as in CI.

**Fix.** In every browser test, a click that misses because its element has moved is passed on to that element. Both runs with the delay then passed.

**Cost.** `click` no longer fails if a page moves a control under the mouse. A test of that must use the mouse itself, as those of double taps do.
