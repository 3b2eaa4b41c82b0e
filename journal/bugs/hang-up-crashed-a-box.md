# A sender that hung up could crash a box

**Found by** [a run of `federation`](../federation.md#the-eighth-and-ninth-runs), in which one box ended by itself while keys were being made. Version 4.0 has the same code.

**Showed.** `fatal error: concurrent map iteration and map write`, in the server's writing of headers. The other three boxes of its shard went on, and nothing was lost.

**Cause.** Boxes and replicas report an upload's progress in informational responses. Go's server of HTTP/2 writes those on a goroutine of its own, from the handler's own map of headers. The handler waits for that, unless the stream is reset first. It then took the count out of the map while the server was reading it.

**Fix.** The server sends a copy if the map has a `Transfer-Encoding`, so every handler that may report gives it an empty one first. To leave the count in the map would not do, since any later header is a change too.

**Cost.** A copy of a small map for each report. It rests on how Go's server is written, and the test holds that.

**Test.** `TestASenderMayHangUpWhileItsProgressIsReported`, which fails under the race detector without the fix. `federation` was not run again.
