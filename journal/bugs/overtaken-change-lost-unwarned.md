# A change on the first device, after one elsewhere, was lost unwarned

**Found by.** An independent test of the core, on real processes.

**Showed.** A voter chose A on a laptop, B on a phone, and then C on the laptop during an outage across the close. C got no ticket and was `TooLate`. The result was clean.

**Cause.** `vote --change` built on the folder's last ballot, so its turn was taken. Only the ledger could prove that, and only then did the command begin again.

**Fix.** The command always asks for the last ballot, and gives notice if that is slow. The folder's only saves the boxes' part. For clients that send no notice, a change whose turn is taken counts as a look-up, so the result warns if the keepers hold its answer up.

**Test.** `TestAChangeOfOneMadeElsewhereNeedsNoLedgerUntilAfterTheClose`, `TestAChangeWhoseTurnIsTakenLeavesAWarningInAnOutage`.

**Cost.** A change from the first folder takes one more question, which waits some seconds for a gateway that is down or cut off. In an outage its ticket comes 0.2 s later. A counted change that is sent again in an outage at the close can make the result warn.
