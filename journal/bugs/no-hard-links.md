# A disk with no hard links took no key, backup or passes

**Showed.** With `link` made to fail as it does on FAT, `key new` said "operation not permitted". A USB stick is where a key or a backup goes.
By reading, `poll create` in such a folder paid, and could not write the passes there.

**Cause.** `durable.CreateFile` gave a file its name with a hard link, so as never to replace another.

**Fix.** Where links are refused, it takes the name with a new, empty file, and renames the whole one over that.

**Cost.** On such a disk, a crash between the two leaves an empty file, which must be deleted by hand. No real FAT disk was tried.

**Test.** It fails if `moveToNew` only links:

    go test ./internal/sys/durable -run TestADiskWithNoHardLinksTakesANewFileAndKeepsAnOldOne
