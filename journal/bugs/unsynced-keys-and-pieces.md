# Keys and pieces that a start found were relied on unsynced

**Showed.** A key that a killed process had written was ready to be registered with four of its pages only in memory. By reading, a keeper
could say in the same way that it had every piece.

**Cause.** What could be read was taken to be on the disk. So was a piece whose sync had failed.

**Fix.** A key's file is synced when it is loaded, and a file of pieces when it is opened. After a failed sync, the unsynced pieces are cut
off, so that repair finds them missing.

**Cost.** A sync of the file and its folder at each opening. A file whose sync fails then is not read.

**Test.** `go test ./internal/node/operator/keyring -run TestAKeyFoundAtTheStartIsNotSynced`, and
`go test ./internal/node/operator/piecestore -run 'TestPiecesAreSynced|TestAPieceWhoseSyncFailed'`.
