# The console could replace an archive with a poorer one, or with another poll's

**Showed.** In a test. After a restore, a retry put an archive with no ballots in the place of a whole one. A poll that got a lost poll's number replaced that one's archive.
The lost poll took the new one's result and archive for its own, and cancelling it cancelled the new one.

**Found by** the fourth session's tester of operations, by reading.

**Cause.** The file was named for the poll's number, and which was fuller went by what the desk had noted, which may be from a backup. Only a refresh checked that the number was still that poll's.

**Fix.** It goes by the files. A new archive takes in every part that only the earlier one has. A file of another poll, or of another end of this one, or that cannot be read, stays, and the new one gets `-2` in its name.
A result, an archive and a cancellation all check the poll's registrar first.

**Cost.** Joining two archives writes the file a second time, so it needs room for three copies. One more read before a cancellation.

**Test.** `go test ./internal/organiser -run 'TestAnArchiveIsNeverLostToAnother|TestALostPollsCancel'`. Each case fails without the fix. A second network stands in for the reset.
