# A test of the console's mail clicked behind a dialog

**Found by.** One run of CI, under the race detector on a crowded machine.

**Showed.** `TestTheConsoleTellsOnlyOfMailThatWent` clicked "Send 5 invitations", and nothing came of it: no dialog, no invitations and no pause.

**Cause.** The test went on once the reminders were in its mailbox. But their dialog stays until the page has its answer, and a click at a place behind it is lost. With that answer held back for 12 s, the test lost that click in both of two runs. It then failed a line later, since it took the old dialog's button for the new one's.

**A guess that did not show.** The Pause button comes and goes beside that one, and could move it between the test's look and its click. Two runs that staged this passed. CI's log fits either cause.

**Fix.** In the tests alone. Every click now waits until no dialog covers its element. This test also finds and clicks the buttons that can move in one script. It asserts what it did before.
