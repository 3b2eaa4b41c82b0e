# A swamped ledger excuses a dead committee

**Open.**

**Showed.** By [reading](review-second-reader.md), and then in the rules alone. With a swamped spell attested over its key window, a poll whose members were all dead ends as `LedgerUnavailable`, names nobody, and counts no miss.

**Cause.** A swamped spell is booked as an outage. It shows that replicas were busy, and not that any member's work was kept out.

**Fix tried.** None. A cure would attest only the time in which members' work waited. That changes what a spell says, so the test's staging would change with it.

**Test.** `STRICT=1 go test ./internal/protocol/rules -run TestBugASwampedLedgerExcusesADeadCommittee`, which is expected to fail.
