# An interrupted admit paid the newcomer twice, or could not be run again

**Found by.** An independent test of version 4.0. The account was found by reading, in [the parties' trial](../parties-trial.md).

**Showed.** After Ctrl-C and a rerun, a party had paid 145 or 190 million coins of the 100 that it owed. A party whose terminal hung up after `yes` was told that no replacement was under way, though its signature had been used. And somebody on the path who had the invitation could put their own account in the newcomer's place.

**Cause.** Each run signed fresh transfers, and noted nothing until both were made. The charter was saved only once all had signed. The era's id covers the newcomer's keys, but not its account.

**Fix.** Each transfer is saved before it is sent, and settled by `payment.Once`. An amount of 0 is skipped. The charter is saved before the signature is sent, and a rerun that lacks the others' signatures waits for the era's record. The newcomer signs its account with its keeper's key, in the place where it used to send an empty signature, so no message has a new form.

**Cost.** A party that has not heard that signature gives both amounts to the newcomer's operator, whose key the id covers.

**Tests.** `TestANewcomerIsPaidOnceWhereverThePayingIsStopped`, `TestAPartyThatIsStoppedOnceItHasSignedWaitsForTheEra` and `TestOnlyAnAccountThatTheNewcomerHasSignedForIsPaid`.
