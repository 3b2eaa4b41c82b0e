# A bad sector hid the sound pieces that began just after it

**Showed.** By reading, and then in a test. With pieces of 1,500 bytes and one bad sector, a member found 14 of the 17 pieces that began elsewhere, and denied having the rest.
They were still on the disk. It takes pieces of under 8 KB.

**Cause.** [The search for the next record](bad-sector-costs-a-file.md) read 4 KB from wherever it stood. A read that began in the bad sector failed whole, and so skipped most of the next.

**Fix.** After its first read, the search reads from the start of each page.

**Cost.** None. It was tested on a stand-in for the disk.

**Test.** `go test ./internal/node/operator/piecestore -run TestABadSectorHidesASoundPieceAfterIt`.
