# After a long read error a member did not read its sound keys for minutes

**Found by.** An independent test of the operator's and keeper's tools.

**Showed.** Reads of a member's secrets gave EIO for 210 s from its start. A poll that closed 75 s later ended in `DecryptionTimeout`. With no room for a new key, an error of 3 s was enough.

**Cause.** The files were read again only beside heartbeats, which wait for registration. That needed a new epoch key, whose tries back off to ten minutes.

**Fix.** Such files are tried every second from the start, by a loop that waits for nothing else. When one is read, the membership and the seats are told.

**Cost.** A few reads a second for a file under a lasting bad sector, until it is erased.

**Test.** `TestAMemberThatCannotRegisterStillReadsItsSecretsAgain`.
