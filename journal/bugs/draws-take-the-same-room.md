# Any number of draws could take the same room

**Showed.** `TestOverdueDrawsDoNotSwampALeaderThatLags` failed once on a busy machine: 106 polls were dealing at once, where the window has room for 14.

**Cause.** Found by reading. A draw gave its turn to the next before it took its room. In between it needed the lock of a context that they all share, so while that lock's holder had no processor, every one saw the same room.

**Fix.** It takes its room while it still has the turn.

**Cost.** None.

**Test.** `go test ./internal/node/ledger/backlog -run RoomIsTaken`.
