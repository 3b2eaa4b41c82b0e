# A restored draft of an election was paid for again

**Found by** an independent test of version 4.0.

**How it showed.** A backup had the draft of a New election. It was launched, restored and launched again, for the full price. Each member got a second link, and both voted.

**Cause.** `launchRoll` drew a new key each time, so the second launch made a second roll, on which there was nothing to find.

**Fix.** A roll's key comes from the account, the draft and its members, as a plain poll's does. The console looks for a poll under that key first, and takes up its roll. A price or a balance that would refuse the launch no longer does if the draft was launched already, since that launch may have emptied the account.

**Cost.** One more look at two gateways' lists at each launch of a roll. A restored draft of a roll needs two gateways to answer, as one of a poll does.

**What is left.** The ledger lists no rolls. One on which no poll was ever launched is not found, so its own small charge is paid again, and its links are not those of the new roll. A draft that version 4.0 launched had a random key, and is not found either.

**Test.** `TestARestoredDraftFindsItsRollThoughItsAccountIsEmpty`. What was left [is mended too](only-a-file-knew-a-payment.md).
