# A new display name stopped the reminders

**Found by.** An independent test of the pages.

**Showed.** After the sender's name was changed, a reminder that had been set never went.

**Cause.** Any change of the settings called for a new test message.

**Fix.** A change of the display name alone does not.

**Test.** `TestEachMessageGoesOnce`
