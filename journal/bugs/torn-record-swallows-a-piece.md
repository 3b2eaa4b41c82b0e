# A torn record that was left in its file swallowed the next piece

**Showed.** In a review of [the fix for misreads](misread-destroys-a-piece.md), which caused it. A crash tears a file's last record, and its header is misread at the next opening.
A piece is then stored and confirmed. After another opening the store says that it has no such piece.

**Cause.** Bytes that make no sense now stay in the file, and new records came straight after them. Once the torn record's header was read rightly, the scan
took the start of the new record for the rest of the torn one, and stepped over it. A header that is itself torn could be completed by the new one's first bytes in the same way.

**Fix.** If a file ends in bytes that made no sense, the next record is written after a hole as long as the largest record. No header can reach past that.

**Cost.** Such a file is 8 MiB longer, which takes no room on a file system that has holes. Each opening reads through it.

**Test.** `go test ./internal/node/operator/piecestore -run TestBugATornRecordSwallowsTheNextPiece`
