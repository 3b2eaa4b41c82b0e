# A starved replica never finished the beginning of a resumed watch

**Showed.** In `TestDensePollsStopEveryWatchForGood`, under the race detector on crowded cores, a watch was still starting over after four minutes.

**Cause.** The replica read the polls that its reader had missed in silence, until it had 256 KiB to send. If that took longer than a keepalive, the reader left
and asked again from the same revision. The replica found that out only when it next sent, so the abandoned readings slowed the new one.

**Fix.** While it reads the disk, a replica sends what it has whenever it has been silent for a quarter of a keepalive. That keeps the reader, and it ends the work if the reader has left.

**Cost.** A slow replica sends more and smaller messages. An operator's watch reads no ended polls, and is unchanged. A single step that takes a whole keepalive still loses the reader.

**Test.** `go test ./internal/node/ledger -run 'TestASlowReplicaKeepsItsReader|TestBugDensePollsStop'`. The second has the usual keepalive again.
