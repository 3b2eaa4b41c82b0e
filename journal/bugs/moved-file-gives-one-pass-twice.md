# Two latecomers got one pass

**Found by.** An independent test of suspected bugs.

**Showed.** `poll issue --voters 1` was killed at its report. Its file was moved away, and the next voter's file got the same pass.

**Cause.** A missing file was taken for passes that were never written.

**Fix.** The register notes when writing has failed. Without that note, nameless voters' passes go to no other file.

**Cost.** After a kill just before the writing, a command that names another file is taken for a new one, and both files are written.

**Test.** `TestAPassThatWasMovedAwayIsNotGivenToTheNextVoter`
