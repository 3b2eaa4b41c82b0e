# A read error while a replica made its index again cost it sound blobs

**Found by.** A lead, by reading, of an independent test of the operator's and keeper's tools.

**Showed.** In a test of the blobs' files, reads failed while a new database indexed them. The next sweep deleted their segment.

**Cause.** A read error was taken for damage, and a segment that the index does not name is dead.

**Fix.** The database keeps the offsets at which the disk gave an error. Each sweep tries those again, and frees no segment that has any.

**Cost.** Such a blob comes back at the next sweep, unless a peer gives it sooner. A segment with a lasting bad sector among those offsets is never freed.

**Test.** `TestAReadErrorWhileTheIndexIsMadeAgainCostsNoBlob`.
