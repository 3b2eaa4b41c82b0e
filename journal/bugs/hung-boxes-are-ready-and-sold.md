# Boxes whose disks hang on dealings are ready, and polls are sold on them

**Found by.** An independent test of version 4.0, on real processes.

**Showed.** The disks of two boxes of four hung while nobody was voting. Both went on saying that they were ready. Every later poll was sold, failed as `LedgerUnavailable`, and lost its charge. If a ballot meets the hang first, requests are refused unpaid.

**Cause.** A box's readiness and status rest on `Store.Stalled`, which looks only at the ballots' appender. Dealings and shares have appenders of their own.

**Open.** No fix has been tried. `opening.fit` could take the longest stall of them all.

**Test.** `TestBugBoxesThatHangOnDealingsAreReadyAndSold`, which is expected to fail.
