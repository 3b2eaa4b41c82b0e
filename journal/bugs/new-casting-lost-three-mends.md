# The new casting had lost three mends of the old one

**Showed.** When the old casting's tests first ran on the new one.

**Cause.** It was written afresh, with tests of its own. A liar's reason stood against a true one that was not yet proved. The page gave up after one refusal and ten seconds with no signal. And a ballot with a ticket was told `Gone` after the retention, where it had been told `NotCounted`.

**Fix.** Each is as it was. The first and the third are in both clients, and the second in the module.

**Test.** `TestALiarsReasonStandsWhenTheTrueOneIsNotProved` in internal/net/client, `TestOneRefusalAndALostSignalMakeThePageGiveUp` in web/browsertest, and "a receipt outlasts its poll" in web/moduletest.
