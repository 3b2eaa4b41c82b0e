# The console's errors of saving outlive their cause

**Found by.** An independent test of the last fixes, on real processes.

**Showed.** After a draft with an unsaved change is deleted, the list of polls says "There is no such poll here" every 3 s. After a failed save succeeds, its error stays at the foot of the window. If a dialog was open, that error [used to leave with the dialog](failed-save-in-a-dialog.md).

**Cause.** `failed` in saving.js keeps a deleted draft, and tries it again without end. No save clears a message.

**Fix.** Deleting a draft forgets its changes, even one that is being sent. A save removes its own draft's error, and no other message.

**Test.** `TestAFailureToSaveEndsWithItsCause` in web/browsertest.
