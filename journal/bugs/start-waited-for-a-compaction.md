# A replica's start waited for a compaction that synced its tables one by one

**Showed.** [The twelfth outside check](../outside-check-12.md#the-lost-ticket-holders) played a lost keeper again, on one core. With one of four gone, each of the others' restarts to bar it is an outage.
Two took 4.6 and 7.7 s to read their small folders, where the median of 185 starts was 0.2 s. Voters with tickets were lost. In another run, one of four replicas that started together took 7.5 s.

**Cause.** Pebble flushes its write-ahead log as it opens. That can set off a compaction, and `Open` waits for it. The store ends a table at each first byte of a key, so a compaction writes many, and synced each before it began the next.
[An earlier fix](slow-restart-loses-voters.md) had put only the flush's tables side by side. Stacks were taken of starts that lasted 0.7 s: both were in such a sync. None was taken of the three above.

**Fix.** While the database opens, a compaction's tables are synced side by side too. The manifest that names them waits for all, as before.

Forbidding compactions during `Open` would save their writing too. Pebble has no setting for that which can be undone, and its scheduler cannot be wrapped.

**Not measured:** the gain on processes. A busy disk still slows the syncs that are left.

**Test.** `TestAStartSyncsTheTablesOfItsCompactionSideBySide` and `TestAPowerCutDuringAStartsCompactionLosesNoTable`, in `replica/store`.
