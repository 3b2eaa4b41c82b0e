# A passing read error made a member give up its sound keys

**Found by.** An independent test of the mends on disks.

**Showed.** A member started while reads of its key files gave EIO for 2 s. It reported its key lost, and with another member off the poll timed out. Version 3.0 exited, and did well at its next start.

**Cause.** A block that could not be read was filled with ones. Those bytes came several times running, which is the test for lasting damage.

**Fix.** A read tells of its bad blocks. A file that has one and gives no secret counts as unreadable, so it is read again, and no loss is reported.

**Cost.** A secret under a sector that stays bad is never reported lost. Its member is just absent, as with a file that cannot be opened.

**Test.** `TestAReadErrorCondemnsNoKey`.
