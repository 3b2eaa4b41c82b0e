# A slow voter who was counted left a warning

**Found by.** An independent test of the clients, on real processes and links of 64 kbit/s.

**Showed.** With no fault, 11 of 17 changes that were counted over a second after the close left voters given up on the result. Some others were lost.

**Cause.** While the link was full, one gateway gave the voter up and cleared the poll. Another took the ballot, and the seal came on its next beat, before the first could take its word back. Also, a change's upload did not count as a sign of the voter whose notice was awaited.

**Fix.** After a ballot that came W or more behind its stub, a gateway keeps the poll uncleared for a quarter of a second. A change's upload keeps its notice awaited. The rules could instead ignore a beat that has not read a poll's last row. That would be exact, but needs new state in every replica.

**Test.** `TestASlowVoterWhoIsCountedElsewhereLeavesNoWarning`, `TestAChangesUploadKeepsItsNoticeAwaited`. On real processes with five gateways, false warnings fell from 3 of 16 to none, in one run each.

**Cost.** Such a seal is a quarter of a second later. A gateway that is further behind the log than that can still warn falsely. One change of those 16 was still lost, 28 s after the close, with a warning. It was not traced.
