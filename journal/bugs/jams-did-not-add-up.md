# Separate jams blamed sound members, and an outage was called too few ballots

**Found by** a review of the design. An independent test showed the second on real processes.

**Showed.** Three jams that filled 99% of a window gave `DecryptionTimeout`, names and a miss. An outage and then a jam blamed members, and the reverse did not. With the ledger out from the key until after the deadline, a poll failed as `TooFewBallots`.

**Cause.** A jam is reported again as it grows, so the rules took the longest, and did not add. The seal looked at the turnout before the deadline.

**Fix.** [Edition 4](../edition-4.md) keeps the spans, and measures their union. A poll that is sealed only at its deadline fails as `LedgerUnavailable`, whatever its turnout.

**Cost.** Version 3.0's audits call that last ending a broken rule.

**Test.** `TestOutagesAndJamsAddUpInAnyOrder` and `TestAPollThatAnOutageLeftTooFewBallotsSaysSo`, in `internal/protocol/rules`.
