# The lab rolled replicas back late, so `mixed-5-of-7` had no valid run

**Showed.** The first rollback of `mixed-5-of-7` came 1.7, 3.8 and, on a busy disk, 16.9 s late. Each replica was also frozen for up to 2.8 s, which no workload had asked for.

**Cause.** Who will follow at the strike is not known at the snapshot, so the lab copied all seven replicas' folders. It copied each file that had changed, whole, up to four times.
Those are 64 MiB segments of blobs, which are written past the page cache, so each copy was read from the disk. The lab wrote 5.9 GB in that run.

**Fix.** A replica's database and blobs only grow. So a snapshot is now a hard link and a length, and the one replica that is struck has its files cut back.
A file that another snapshot still needs is copied. The last 4 KiB are compared, and if they have been written over the run does not count.

**Cost.** The lab depends on those files only growing. Small files, and operators' folders, are copied as before.

**Test.** `go test ./internal/lab/faults -run 'LargeFiles|MarkedFile'`. The runs of the workload are in [the lab's record](../lab-runs-of-version-2-1.md).
