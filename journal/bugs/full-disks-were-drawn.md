# Operators with full disks were still drawn

**Showed.** With 12 of 24 operators' disks full, 9 of 16 new polls opened, counted nobody and failed.

**Cause.** A heartbeat needs no disk, so the ledger took those operators to be present.

**Fix.** Before each heartbeat the operator checks that its keys folder has 64 KB of room and does not hang. If not it sends none, and is marked away like one that is off.
A field for fitness in the heartbeat would have needed a new rule, and so could not have served editions 1 and 2.

**Cost.** One file is made and removed for each heartbeat, with no sync. An unfit operator is shown as away although it may still decrypt, and hears none of a heartbeat's hints.
Before edition 3, one whose data folder alone is full, on another disk, is still drawn.

**Test.** `go test ./internal/node/operator -run TestBugAnOperatorThatCannotWrite`
