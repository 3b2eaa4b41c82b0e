# Thousands of polls that closed together advanced together, and a third failed

**Showed.** In `noon`, 1,113 of 3,000 polls failed as `LedgerUnavailable`.

**Cause.** All totals were committed at once. Every step then took seconds, so spares, backups, boxes and observers all tried again, when the machines had most to do.

**Fix.** Boxes let sealed polls through [a line](../a-line-of-polls.md), and an observer bounds its reads of late polls.

**Test.** `go test ./internal/node/box/... ./internal/net/client -run 'WaitsForAPlace|FallShort|EveryLatePoll'`, and the heavy `TestThreeThousandPollsAtOneCloseMissTheirDeadline`.
