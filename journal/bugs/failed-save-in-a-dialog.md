# The console told of a draft's failure to save inside unrelated dialogs

**Found by.** CI, where the message [moved a button from under a test's click](test-clicked-behind-a-dialog.md#a-button-that-moved).

**Showed.** While a draft could not be saved, "That could not be saved" appeared within 3 s in any dialog, such as those that delete a poll or restore a backup. It read as that dialog's answer, and replaced its real one.

**Cause.** Every error went to the open dialog. That suits the work of a dialog's own button, but a draft is saved in the background, and tried again every 3 s.

**Fix.** The saver reports at the foot of the window, whatever is open.

**Cost.** While a dialog is open, that message is dimmed with the rest of the page.

**Test.** `TestADraftsFailureToSaveStaysOutOfDialogs` in web/browsertest.
