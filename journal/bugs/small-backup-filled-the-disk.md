# A small backup could fill the disk

**Found by** [a review](review-of-restores-and-decoders.md), with files made for the purpose. An owner must restore such a file, and give its passphrase.

**How it showed.** Five backups of under 200 KB each wrote until they met a cap of 1 GiB on a file's size. Two had a sparse archive of a terabyte. The others' stores had an endless view, an endless trigger, or a computed column.

**Cause.** Go's reader of tar files fills in holes. A backup's store was opened and queried with whatever schema it had.

**Fix.** A restore refuses an archive that is not a plain, whole file. Before it opens a store, it refuses any trigger, virtual table or computed column, and any view but the one that it never reads. No version wrote those.

**Not changed.** A costly expression in an index or a check is not looked for. It was not tried.

**Tests.** `TestABackupThatComputesItsRowsIsRefused`, `TestABackupWithASparseArchiveIsRefused`.
