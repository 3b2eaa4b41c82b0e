# The result page believed the device's clock, and one gateway's "too early"

**Showed.** In Chromium. With a clock a day fast, an open poll was shown as "Closed". And if the page's own gateway had no ledger for five seconds, another's false `TooEarly` made the check say "This result is refused".

**Cause.** The heading compared the close with the device's time. The check went by a refusal's reason, and not by whether it was a lone word.

**Fix.** The heading goes by the poll's record. After a lone word the check says that it could not be finished.

**Cost.** Between its close and its seal, a poll is still headed "Closes".

**Test.** `go test ./web/browsertest -run 'TestOddDevicesAndOneLiar|TestOneGatewaysWordRefusesNoResult'`. Both fail without the fix.
