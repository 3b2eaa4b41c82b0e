# `poll invite` went by an earlier register of the same name

**Showed.** When the register was made anew with other voters, the file beside it kept the old ones under their numbers, so links would go to them.
That happens when a reset has lost a poll, and the next gets its number.

**Cause.** Voters were only ever added to that file, or removed when revoked.

**Fix.** A voter whom the register does not have under that number, weight and group is removed, with their messages.

**Cost.** After an older copy of the register has been used, those whom it lacks may be invited once more, with the same link.

**Test.** `go test ./internal/organiser -run TestANumberThatIsNowAnothersIsNotMailedToItsOldVoter`
