# A box went on lacking a sound ballot that had once failed a read

**Found by.** The developer who mended [a failed `stat`](failed-stat-deletes-a-segment.md), by reading.

**Showed.** On simulated time, a box misread a ballot while its other holder was off. The copy then read rightly, and two minutes later the box was still not level.

**Cause.** It asked only other boxes for what it wanted. Its own copy waited for a caller, or for the next day's scrub.

**Fix.** When no box gives a whole ballot, it reads its own copy again. That is in the background, so no total waits for it.

The test's first draft stopped the box before it knew of the poll's end, and so showed a hole in that earlier mend. The box fetched the ciphertext, misread its own record once more with no error from the disk, and deleted its only proof. A record that fails its checksum in a tail is now kept until the store is level, and is read again at each start.

That left such a proof missing until a restart. So while the store lacks any ballot, the tail is also read again after 5 s, and then twice as long each time, up to 85 minutes.

**Cost.** One failed read at each try, for a ballot under a lasting bad sector that no other box gives. A box with no room to fetch makes no such tries. A tail with lasting damage is read some 26 times in its first day.

**Test.** `TestABoxThatMisreadTheLastCopyIsLevelOnceItReadsRightly`, `TestACiphertextThatIsFetchedDuringAMisreadCostsNoProof`, `TestAMisreadProofReturnsWithNoRestart`.
