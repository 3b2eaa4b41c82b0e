# Two waits in the ledger's tests raced the machine

**Found by.** A loop of the tests, on crowded cores and a stalling disk.

**Showed.** `TestAPoisonedSnapshotIsRefused` and `TestSnapshots` each failed once with "waiting for a later snapshot". `TestOnlyAPresentOperatorsOwnPulseCounts` failed once under the race detector, when pulse 273 was refused.

**Cause.** A savepoint is due only once the log is four times the state, so the minute's wait for a snapshot had to hold about 185 writes, or 810 in `TestSnapshots`, each with its syncs. We infer that they ran out of time. In the other test, 3 s of real time without a pulse rightly mark the operator away, and that run took 67 s.

**Fix.** `outrun` makes those writes first, and bounds their number. The test of pulses runs on simulated time.

**Cost.** None in the product. [The tests' changes](../changed-tests.md#two-waits-that-raced-the-machine) say what is looser.

**Test.** The same three.
