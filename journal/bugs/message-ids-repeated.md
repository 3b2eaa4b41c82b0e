# After a restore, a new message could have an old one's Message-ID

**Showed.** A link was sent again from a console that had been restored in a new folder, and the message had the ID of one that the lost console had sent. A mailbox may drop that as a repeat.
It takes the same link and kind of message, so it could hit "Send it again" and reminders, but never the first message of a new link.

**Found by** the tester u-clients, as a lead.

**Cause.** The ID is made from the link, the kind and the message's row number, and a restored or new desk counts its rows from where the backup ended.

**Fix.** Row numbers skip on to the time in microseconds whenever messages are queued. A message that is tried again after a crash keeps its ID.

**Cost.** An invitation that a restored desk queues a second time is now seen twice, where a mailbox might have hidden it. The restore warns of that. No format changes.

**Test.**

    go test ./internal/organiser -run TestAMessageAfterARestoreHasAnIDOfItsOwn
