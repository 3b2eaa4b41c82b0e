# A vote got the receipt of a motion that had ended

**Found by** an independent test of version 4.1's clients. Version 4.0 has the same code.

**How it showed.** A gateway that was cut off still listed a motion that had ended. `vote LINK for` exited with 0 and that motion's receipt, and cast nothing in the open one. Other members were told `AlreadyVoted` or `NotCounted`.

**Cause.** A guessed poll was confirmed before the ballot's upload. A stub alone could fetch a verdict before that.

**Fix.** No receipt from a guessed poll is given before the guess is confirmed, and a refusal waits some seconds for that. The voter is told to name a poll. At first refusals waited for ever too, so a liar that withheld its list could keep a voter from hearing that their poll had ended. `Vote` and `Sheet` share the code.

**Cost.** A voter who names no poll, and votes again in an outage of the ledger, waits for its end before they see their old receipt.

**Test.** `TestAGuessAtAnEndedMotionGetsNoVerdictOnThatOne`.
