# A passing read error set version 2's ballots aside for good

**Found by.** An independent test of the operator's and keeper's tools.

**Showed.** Reads in a box's `old` folder gave EIO for 3 s. Every sound batch was renamed `.damaged`, and the audit exited 4, even after a restart.

**Cause.** Nothing ever read such a file again.

**Fix.** A file that is set aside is still tried, until something replaces it. Each round of upkeep renames a sound batch back, and takes a sound piece as if it had been handed in, since it may complete its batch.

Not renaming at a read error was rejected. A lasting bad sector would never be wanted, and neither a misread nor what earlier versions set aside would come back.

**Cost.** One read in each round, for each damaged part that no box can replace.

**Test.** `TestAShelfGivesAPartOnceItsReadErrorHasPassed`, `TestSoundOldBallotsThatWereSetAsideAreTakenBack`.
