# A backup or a restore can still lose the only archive

**Found by.** An independent test of the mends of disks, archives and witnesses, on real processes at e6c661f3.

**Showed.** After the retention, in four ways. Every command exited with 0, and none warned.

- A console's folder was renamed, and its backup had no archives.
- A backup was restored to a new folder while the old one existed. Its archive was deleted, and the record named the old folder's.
- A sound backup was restored over an archive that had been cut short. The sound copy was deleted, and the console still showed the audit as passed.
- A backup from before the close was restored in place. The console forgot the archive, though the file was there.

**Cause,** by reading. `Archive.Path` is absolute, `packArchives` passes over a missing file, `takeBackup` takes the backup's copy only if no file is there, and nothing looks in `archives/` after the retention. So [the first mend](backup-left-out-the-archives.md) is incomplete.

**Open.** No fix was tried. Copy `archives/` beside each backup.

**Test.** None yet.
