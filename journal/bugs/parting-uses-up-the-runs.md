# The wait for a silent newcomer let gateways' runs lapse

**Mended.** It came with the parting, and was in no release.

**Showed.** In [a review](../review-of-the-last-changes.md), on simulated time. A newcomer was cut off for 5 s as its charter was logged.
At round trips of 250 ms, a later seal listed a working gateway as a trouble in 2 of 3 runs. Without the parting none of 3 did, and none did at 150 ms or less.

**Cause.** A replica that has a handover's record waits up to 2 s for the next roster to have it too. It takes no beats meanwhile, but as leader it went on stamping ticks.
So the log showed no outage, and the wait used 2 s of the 3 for which a run stays live. A seal does not wait for the voters of a run that has lapsed. No voter was shown to be lost.

**Fix.** A leader that is parting stamps nothing. At 250 ms, none of 6 runs then had a trouble. It does not stop at the charter itself, since ticks repeat the signatures from which the record is made.

**Test.** `go test ./internal/node/ledger/handover -run SilentNewcomer`. It counts entries, since the lapse itself is a matter of chance.
