# After a restore, a leaver who had voted could come back as a newcomer

**Found by.** A tester of version 4.0.

**Showed.** A backup had a standing roll, and lacked a poll that was open on it. A member who had voted there was removed, and added under a new name and address. Nothing asked, and the poll counted both ballots. An older copy of a register did the same.

**Cause.** Such a poll is known only from its proved record, which has no turnout before the seal. That read as a poll in which nobody had voted, and in which leavers took no room.

**Fix.** Anybody may have voted in a poll that the store does not know. A poll's room counts leavers from the roll's history too.

**Cost.** Such a store asks about a newcomer even if the leaver had not voted.

**Test.** `TestACopyThatMissedAPollDoubtsItsLeavers`
