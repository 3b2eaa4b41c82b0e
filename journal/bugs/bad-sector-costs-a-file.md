# One unreadable sector cost a member all its pieces of a poll, and was never mended

**Showed.** By reading, and then in a test. If a record's header lay in a sector that gave an I/O error, the poll's file could not be opened. The member then served none of its pieces,
signed no more of its ballots, and could not store what it rebuilt, until somebody emptied its folder. Btrfs and ZFS report any flipped bit so.

**Cause.** The scan that indexes a file ended at the first read that failed.

**Fix.** It takes up to 32 such reads as bytes that make no sense. Those are left where they are, and the pieces that are missing are rebuilt and appended.
If more reads fail, or none works, or a second scan does not fail alike, the opening fails as before. Without that second scan, reads that
failed for a moment hid a piece for as long as its file stayed open, and the outside check found a ballot unavailable. A piece that cannot be written over itself, as one that ends in that sector cannot, is appended too.

**Cost.** Each opening tries the bad sector about twelve times, and such a file is not pruned. It was tested on a stand-in for the disk, and not on a real one.

**Test.** `go test ./internal/node/operator/piecestore -run 'BadSector|MendedInPlace|HideNoPiece'`.
