# A vote that was run again gave half of a ballot another change code

**Found by.** An independent test of version 4.0.

**Showed.** `vote` was killed between saving two contests' ballots. The rerun gave the rest a new code, so `--change` changed only a part of the ballot, against P107.

**Cause.** Each run drew its own code for the ballots that it had to make.

**Fix.** A run takes the code of any of its contests' ballots that the folder has. A code is always saved before its ballot, so no new file is needed, and a folder of version 4.0 works too. A contest that was cast alone with `--poll` lends its code in the same way.

**Cost.** None.

**Test.** `TestARerunGivesTheRestOfABallotTheSameChangeCode`
