# An election's invitation said that voting closes in 2200

**Found by** an independent test of version 4.0.

**Showed.** An election that was made by command is mailed by `roll invite`, whose standard text gave no close. With `{opens}` and `{closes}` in the officer's own, members were told 1970 and 2200.

**Cause.** A standing roll is stored as a poll that never closes, and its messages took that poll's times.

**Fix.** They take those of the roll's open election or poll, and the standard invitation and letter give them too. If there is none, or two close at different times, new words that ask for a date are refused. Stored ones give way to the standard text, so that a replaced link still goes out after the vote.

**Cost.** `roll invite` and `roll voters` read the record of each poll that was last known to be open.

**Test.** `TestARollsMessagesHaveTheDatesOfItsOpenElection` in `internal/organiser`.
