# Boxes whose disks hang on dealings were ready, and polls were sold on them

**Found by.** An independent test of version 4.0, on real processes.

**Showed.** The disks of two boxes of four hung while nobody was voting. Both went on saying that they were ready. Every later poll was sold, failed as `LedgerUnavailable`, and lost its charge. If a ballot meets the hang first, requests are refused unpaid.

**Cause.** A box's readiness and status rested on `Store.Stalled`, which looks only at the ballots' appender. Dealings and shares have appenders of their own.

**Fix.** They go by the longest stall of the three. A store of ballots still goes by its own appender alone.

**Cost.** None was seen. An idle box writes nothing, so the poll whose dealings first meet the hang is still sold.

**Test.** `TestBoxesThatHangOnDealingsAreNotReadyOrSold`.
