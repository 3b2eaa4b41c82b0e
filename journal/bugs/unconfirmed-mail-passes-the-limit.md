# Unconfirmed mail passed the daily limit

**Found by.** An independent test of the mends of trust and mail.

**Showed.** A server took each message, and the connection broke before it said so. It had taken 6 under a limit of 3.

**Cause.** Only a confirmed message was counted.

**Fix.** An unconfirmed one is counted too, in the store. Each still goes once more, so several voters can get two copies from such a server. No sender can tell whether it went, and a copy does less harm than no link.

**Test.** `TestEachMessageGoesOnce`. `TestBugAServerThatConfirmsNothingGivesSeveralVotersTwoCopies` is expected to fail.
