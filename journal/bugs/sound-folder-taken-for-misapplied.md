# A replica that was upgraded late gave up a sound database

**Found by.** An adversarial review of the gate, by reading.

**Showed.** In a test, version 2 had logged the change of edition and left it unapplied. The new version applied it. At its next start it took the folder for [one that 2.0 had spoilt](late-replica-of-version-2.md), whose database and floor are set aside.

**Cause.** A folder's format was raised only as that entry was appended, which the old version had done.

**Fix.** A start also raises it if the entry is logged and not yet applied.

**Cost.** A folder of version 2 has the rest of its log read at a start.

**Test.** `TestACommandThatAnOldVersionOnlyLoggedIsNotMisapplied`
