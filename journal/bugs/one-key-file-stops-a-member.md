# Trouble with one file kept a member from all its polls

**Found by.** An independent test of the core. The last of the four was a lead of its report.

**Showed.** The operator exited at each start, and polls whose keys were sound failed: after a bad sector in any key's file or in `log-head`; after two flipped bits, one in a version byte; and with a damaged epoch key on a full disk. By reading, a full disk also refused an epoch's 128th answer.

**Cause.** Every error but a failed checksum ended the reading of the folder. A version was believed with no checksum. A failure to make a key was fatal until the process had seen its own registration confirmed. An epoch's file grew only when it was full.

**Fix.** Only a sound file of another network or version stops an operator. A bad sector is read as ones, since zeros would pass for free room and might hide an answer. It is mended or erased by writing the whole block. A file that cannot be opened is tried again at each inspection, and is not reported lost meanwhile. A registered member goes on without a new key. Each epoch's file is given room ahead for every open poll's answer.

**What stays.** No share leaves until its total is recorded, so a read-only keys folder gives none. That is what keeps a member from decrypting two totals. An answer is forgotten if its slot is zeroed in every file that has it, or if it was given while the epoch's file could not be read and the opening has since been erased. Like a restored backup, that matters only if the ledger also forks.

**Test.** `TestABadSectorCostsAKeyOnlyWhereAnAnswerMayBe`, `TestAnUnreadableHeadIsAMissingOne`, `TestDamageIsNotTakenForALaterVersion`, `TestASecretThatCannotBeOpenedForAWhileIsNotReportedLost`, `TestAMemberThatCanMakeNoEpochKeyStillGivesItsShare`, `TestNoOpenPollsAnswerNeedsMoreOfTheDisk`
