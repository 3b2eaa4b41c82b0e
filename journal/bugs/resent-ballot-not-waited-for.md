# A ballot that was sent again was not waited for

**Showed.** With the ledger out, `vote` was run again for a ballot that had two tickets. It never said "Sent, but not yet counted", and gave up after its timeout while a gateway had the ballot in line.

**Cause.** The command took a ticket as the sign that the ballot had arrived. Gateways had stopped signing one for a ballot that shows enough, and give none after the close.

**Fix.** `CastTrace.InLine` reports the gateway's answer itself, with or without a ticket. The voting page has no such timeout.

**Test.** `testdata/resend.txtar` in `cli`.
