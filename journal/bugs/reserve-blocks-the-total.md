# The disk's reserve kept a poll from its tally

**Found by** an independent test of the ballot's path.

**Showed.** At 3 of 4, with one disk 96% full and another replica stopped, a poll with 30 receipts failed as `LedgerUnavailable`.

**Cause.** A box could add up only what it had stored, and stored no ciphertext with under half of its reserve free.

**Fix.** Without that room, a sealed poll's tally takes what it lacks straight from the other boxes, a fetch at a time, and stores none of it.
Letting sealed polls use the whole reserve was the other option. It would have filled the replica's disk, and still failed for a large poll.

**Cost.** Such a box fetches everything after the seal, and again if it restarts. It holds one of its processors' places while it waits.

**Test.** `go test ./internal/node/box -run NoRoomAtAll`
