# A box that began from another keeper's folder was level without its ballots

**Found by.** An independent test of version 4.0, by reading. It was then reproduced on whole nodes, on simulated time.

**Showed.** A newcomer copied another keeper's box folder before a handover. Its box was level at once, and the leaver was switched off. Ballots that the lender had not signed for then had two copies of three, and the loss of two disks lost a finished poll.

**Cause.** A box that stays may get a new number, so a folder of an earlier era was taken whatever its number. But the index lists only what its last keeper owed. A folder whose stamps had been deleted was taken in the same way.

**Fix.** The box looks up whose seat the stamp names in that era. If it was another's, or there is no stamp, the index is built again from the segments and the log. The copied ballots are still used.

**Cost.** Such a box reads the log from its start, as an empty one does.

**Test.** `TestABoxThatIsSeededFromAnotherKeepersFolderFetchesWhatItOwes`.
