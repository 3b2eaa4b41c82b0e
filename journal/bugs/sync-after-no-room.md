# After a wait for room, a sync could confirm a lost write

**Found by.** Reading, in [the parties' trial](../parties-trial.md). It was reproduced on a stand-in for the file system. No real NFS was tried.

**Showed.** A disk takes a write, drops it, and reports that once, as no room for a later write. The replica waited, wrote the later one again, and took the next sync for proof of both.

**Cause.** The wait for room assumed that a refusal concerns only the write that gets it.

**Fix.** Each file keeps the place and checksum of every write since its last sync. After a wait for room it syncs, reads those back through a new descriptor, and stops the replica if any differs. No sync returns while that is under way. Boxes needed nothing: they write no more after any failure.

**Cost.** One CRC of all that a replica writes. A sync of blobs may wait for the write that runs beside it.

**Not chosen.** To stop after every wait would restart replicas on sound disks. To keep the bytes would hold whole snapshots in memory.

**Test.** `TestASyncAfterAWaitForRoomConfirmsNoLostWrite`.
