# A replica on a thin link never caught up

**Showed.** On real processes. A replica on a link of 2 Mbit/s kept up, but after 25 s of being stopped or paused it was not ready 90 s later. It had been sent 23 MB for a backlog of under 4.

**Found by** the tester of the core, in the last session.

**Cause.** Entries travel in frames of up to 1 MiB, and only a whole frame was progress. After 3 s the sender ended the stream and the gate its attempt, and both began the same frame again.
Meanwhile the gate asked again, and raft repeated itself for each heartbeat that was answered. Every copy went ahead of the next frame.

**Fix.** Each 16 KiB of a frame is progress: it earns the sender a receipt, and the gate neither asks again nor gives up. A stream's queue takes no second copy of a long append that is still waiting in it.

In one run each, with the tester's load, the replica was ready after 16 s (stopped) and 15 s (paused) at 2 Mbit/s, and after 43 s (stopped) at 1 Mbit/s. Without the last part of the fix, the paused one took 72 s.

**Cost.** A lying source can keep a replica at its gate with 16 KiB every 3 s, as it could with one entry. The simulations have no sizes of messages, so they do not show any of this.

**Test.** `go test ./internal/node/ledger/replica/... -run 'OnAThinLink|OneCopyOfALongAppend'`. The first fails without the receipts, and without the gate's part. `TestOutboxOfAStalledPeerIsBounded` now fills its queue with appends that differ.
