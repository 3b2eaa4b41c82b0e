# A disk that was full for a second stopped a box for good

**Found** by [the outside check](../outside-check-7.md). A box whose writes had failed for a few seconds never served again, though its disk had room. With a second box struck, three polls failed and 131 ballots that were owed a receipt got none.

**Cause.** Pebble takes a failed write to its manifest as fatal. A box must not end its process, which may be a replica's, so its logger blocked for ever instead. A box opens its folder again 250 ms after a failure, and every opening writes a manifest.
So any fault that lasted that long hung it inside `pebble.Open`. The store's tests had put faults only on segments.

| Option | Why not |
|---|---|
| End the process | It would stop the replica |
| Let the logger return | By our reading, pebble then tries again without a pause, on a writer that keeps its first error |
| Abandon the database, and open another | Each try leaks one, and its compactions may still write into the folder |

**Mended** by hiding failed writes from pebble. The first stops the store, and every later change to the index is dropped, so its files stay as after a crash. It can then be closed and opened, and needs no rebuilding.
`TestAStoreOpensAgainOnceAFullDiskHasRoom` fills the disk at each write in turn.

**Beside it,** the pause before opening again doubled with each failure and never fell, up to 30 s. It is now a tenth of the present outage. `TestEarlierFailuresDoNotSlowABoxsReturn`
