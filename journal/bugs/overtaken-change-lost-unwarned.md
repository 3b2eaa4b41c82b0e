# A change on the first device, after one elsewhere, was lost unwarned

**Found by.** An independent test of the core, on real processes.

**Showed.** A voter chose A on a laptop, B on a phone, and then C on the laptop during an outage across the close. C got no ticket and was `TooLate`. The result was clean.

**Cause.** `vote --change` built on the folder's last ballot, so its turn was taken. Only the ledger could prove that, and only then did the command begin again.

**Fix.** Once a gateway holds such a change as late, the command gives notice beside it. It uses the tickets after `AlreadyVoted`, and withdraws the notice after a receipt. For clients that send no notice, a change whose turn is taken counts as a look-up, so the result warns if the keepers hold its answer up.

**A first fix was worse.** It had every change ask for the last ballot. An independent test showed that gateways of 3.0 then lost the first folder's changes to an outage, and that a wrong code was refused only after it. Both were unwarned.

**Open in part.** A third independent test restarted the gateways between the two changes. They then gave the overtaken one a ticket, so no notice was sent, and it was lost unwarned. The command now gives notice whenever a gateway is out of touch, too. For other clients, a gateway that learns after the close that another change had the turn now reports a voter given up. The false warning below is open.

**One more gap.** An independent check of clients' records began the outage just after the gateways' `AlreadyVoted`, and before its proof. No gateway was yet late or out of touch, so no notice was sent, and the change was lost unwarned. The command now gives notice at that refusal too. One lying gateway can so cost a voter one more proof. The test is `TestAChangeThatIsRefusedAsOvertakenGivesNoticeBeforeItHasProof`.

**Test.** `TestBugAnOvertakenChangeThatIsCountedLeavesAWarning` is expected to fail. These pass: `TestAChangeOfOneMadeElsewhereOutlastsItsGatewaysRestart`, `TestAChangeWhoseTurnWasTakenBeforeARestartLeavesAWarning`, `TestTheFirstFolderRefusesAWrongCodeWithNoLedger`, `TestAChangeOfOneMadeElsewhereNeedsNoLedgerUntilAfterTheClose`, `TestAChangeWhoseTurnIsTakenLeavesAWarningInAnOutage`.

**Cost.** In an outage at the close, the result warns of such a change even if it is then counted. So it can of a counted change that is sent again. If the command is stopped and run again, it only sends the overtaken change again, so the vote may be lost with a warning. Nor does it then withdraw its notice, so any such change in an outage at the close warns.
