# A fast clock dropped all invitations, for good

**Showed.** One start with the clock past the close dropped every waiting message, and marked the reminders as missed.

**Cause.** The close was judged by this computer's clock.

**Fix.** Mail is dropped only once the proved record is past voting. Sending the invitations again takes up those that version 2.0 dropped so. A time
of a retry, of a message or of the archive, that only a fast clock can have written counts as due.

**Cost.** None. A fast clock can still send a reminder early.

**Test.** These fail on version 2.0:

    go test ./internal/organiser -run 'TestAFastClockDropsAllInvitationsForGood'
