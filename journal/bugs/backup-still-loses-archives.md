# A backup or a restore could still lose the only archive

**Found by.** An independent test of the mends of disks, archives and witnesses, on real processes at e6c661f3.

**Showed.** After the retention, in four ways. Every command exited with 0, and none warned.

- A console's folder was renamed, and its backup had no archives.
- A backup was restored to a new folder while the old one existed. Its archive was deleted, and the record named the old folder's.
- A sound backup was restored over an archive that had been cut short. The sound copy was deleted, and the console still showed the audit as passed.
- A backup from before the close was restored in place. The console forgot the archive, though the file was there.

**Cause,** by reading. `Archive.Path` is absolute, `packArchives` passes over a missing file, `takeBackup` takes the backup's copy only if no file is there, and nothing looks in `archives/` after the retention. So [the first mend](backup-left-out-the-archives.md) is incomplete.

**Fix.** The folder now says which archives there are, and a record only hints.

- A backup takes every archive in the folder, whether or not a poll names it.
- A restore adds each that is not there byte for byte, and replaces or deletes none.
- At each start and restore, a poll's record is pointed at the best of its files: a sound one before a damaged one, and one with more parts before one with fewer. A file in another folder is first copied in.
- If there is none, the console no longer shows the audit as passed. It saves the archive again, or says to restore it.

A relative path alone was rejected, since it mends only the first two ways.

**Cost.** A backup also has the archives of deleted polls, and damaged files, until somebody removes them from the folder. A start opens each archive's list of parts, and reads whole only those that have a rival.

**Test.** `TestNoBackupOrRestoreLosesTheOnlyArchive` and `TestAnArchiveThatHasGoneIsNotShownAsPassed`.

## What the fix broke

An independent test of it found four faults. `TestAWholeArchiveBeatsAHollowOne` shows the first three, and the test above the last.

| Showed | Fix |
|---|---|
| A missing archive was saved again after the retention, with no ballots. After a handover it had one part that the backup's lacked, and so was kept over that | None is saved then. A whole file beats an incomplete one, and otherwise parts are counted |
| A file that was put back under the same name kept the other's verdict | It is audited again if it lacks more parts, or fewer |
| A restored archive that had its release was said to lack it | That is read from the file |
| A link that dangled in the folder stopped every backup | It is passed over, like a file that was taken away |

## A flipped bit kept its verdict

A lone file was not read whole at a start, so one with a flipped bit was still shown as passed. An independent test of storage found that.

A verdict now comes with the digest of its file, which is compared at each start and before each download. If it differs, the file is audited again. That costs one reading of each archive at a start.
The ZIP's own checksums alone would miss a damaged name. They serve once for a verdict of version 3, which has no digest, in place of checking every ballot again.

A file whose checksums fail is called damaged, and not faulty, since that would blame the network. Within the retention it is saved again.

**Tests.** `TestAnArchiveWithAFlippedBitIsNotShownAsPassed` and `TestADamagedArchiveIsNotHandedOutAndIsSavedAgain`.
