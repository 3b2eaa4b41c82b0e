# One replica had honest members overwrite their pieces

**Showed.** A replica told each member that it was the keeper of seat 1. After thirty rounds of that, a poll of 6 of 6 had too few true
pieces to rebuild its ballots, for good.

**Cause.** A member took its seat on one replica's word. Its true piece failed the check for that seat, a gateway rebuilt the other, and the
store wrote that over the first.

**Fix.** Two, each enough alone. The store never writes over a sound record: another piece of a batch goes beside it, and repair looks there
before it asks a gateway. And one replica's word only starts a look. To add a piece takes the seat from Q replicas, and the batch from its
leaf. That also stops a replica from filling a disk with batches that it made up.

**Cost.** A repair needs Q replicas in reach, and makes one call to each and a second, proved, listing of the batches. A check that finds
nothing missing still asks one replica. The file's format is the same.

**Test.** `go test ./internal/node/operator -run TestBugOneReplicaCannotHavePiecesOverwritten`, and
`go test ./internal/node/operator/piecestore -run TestNoPieceIsEverReplaced`.
