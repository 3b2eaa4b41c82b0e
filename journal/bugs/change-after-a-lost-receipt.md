# A change whose receipt never came blocked every later one

**Found by.** An independent check of clients' records, on real processes at e54c7b25.

**Showed.** A `vote --change` was stopped before its receipt, and was counted all the same. Other answers from that folder then got `AlreadyVoted` for ever, with changes left, and a hint to give the code that had been given.

**Cause.** The command built on the folder's last receipt, and so chose the turn of the kept change again. It fetched the proof that this turn was taken, and used that only to word its refusal.

**Fix.** With that proof it changes whichever ballot is the last, as it does after a change on another device. The kept ballot stays, since it may be one that was counted.

**Cost.** One more look-up. While the ledger is out there is no such proof, so other answers are still refused in that folder, with a hint to move the kept ballot away.

**Test.** `TestAChangeWhoseReceiptNeverCameCanBeChanged`.
