# A restore kept new links, and dropped their invitations

**Showed.** A voter was added and a link replaced while the mail was down, and then a backup was restored. Neither was ever mailed.

**Found by** the tester u-clients (its third find).

**Cause.** A restore keeps the holders of spare numbers, but takes the backup's messages.

**Fix.** It queues an invitation for each link that has none, if the others have had theirs. The poll is paused, as after any restore.

**Cost.** A link that had been mailed is mailed again, as the restore warns.

**Test.** `go test ./internal/organiser -run 'TestDesk/a_restore_keeps'` fails without the fix.
