# A small backup or poll's file took gigabytes

**Found by.** An independent test of limits and guards.

**Showed.** A backup of 250 bytes took 4.3 GiB, and 180 KB of YAML over 1.5.

**Cause.** The backup's header chose scrypt's work. The YAML decoder words a complaint for each pair of equal keys.

**Fix.** The work is capped at what a console writes. The YAML's tree is checked for repeated or too many keys before it is decoded. Both have a fuzz target.

**Test.** `TestABackupCannotAskForMoreWorkThanAConsoleGives`, `TestAPollsFileWithManyKeysGetsOneComplaint`, `FuzzBackup`, `FuzzPollsFile`
