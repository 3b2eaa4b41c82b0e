# Before the upgrade, `doctor` found fault with boxes that did not exist yet

**Showed.** In [the eighth outside check](../outside-check-8.md), a keeper took the runbook's first step, and ran version 3's `doctor` on a sound network of version 2.1. It printed a `FAIL` for each of four boxes, and exited with 6.

**Cause.** It asked the boxes whatever the edition.

**Mended.** Before edition 3 it says how much room they will need instead.

**Test.** `go test ./internal/cli/doctor -run TestAKeeperIsToldTheRoomForOldBallots`.
