# A box that cannot write

**The problem.** A total needs Q boxes, and a box needs its index, which is a pebble database. Pebble writes as it opens. So [a full disk shut a box](bugs/full-disk-shuts-a-box.md) whose every ballot was sound.

| Option | Why not |
|---|---|
| Hold a file of ballast, and delete it in need | Whatever filled the disk takes that room too. It does nothing for a read-only disk |
| Open pebble read-only | The box must go on reading the log, or it never learns of the seal, or of the last rows |
| Rebuild the index in memory | It reads every segment before the first answer, and its memory grows with all ballots |
| Close, and open again in a second mode | A disk with a few KiB free opens, fails at the next flush, and so on. No long total would end |
| **Let the index's changes go on in memory** | Chosen |

Only the last was built. The others were set aside by reasoning.

**How.** The index already reached its disk through a layer that dropped every change after a failed write, so that the files stayed as a crash would leave them. That layer now keeps those changes in memory. The store has two ends: of writing, and of life. Between them it signs for nothing, borrows the ciphertexts that it lacks, and probes the disk. Once a probe passes it is opened again, and recovers as from a crash.

**What needed care.**

- A segment's last records may be only in the kernel's cache. If they cannot be written again, the store gives them out, but is not level and deletes nothing.
- A full disk must be rid of dead segments, though the index on the disk still names them. A missing segment used to have the index rebuilt. Now only its entries are dropped.
- A read-only disk keeps a damaged index. So the box tells the next opening to pass it over.
- A disk may pass the probe and fail the store. The wait before the next opening then doubles, up to ten minutes.

**The bound.** Past 256 MiB in memory the store fails, and starts again from what the disk has. So a box that is left unwritable while that much index accrues gives no more totals until its disk is mended.
