# The module agreed to any charge

**Found by.** An independent list of the promises.

**Showed.** A plan with no `maxCharge` was signed with no limit, and a charge is never refunded.

**Cause.** Only Go took its limit from a quote.

**Fix.** The default is twice the quoted charge. The exact one would refuse polls that are made side by side, since each raises the next one's.

**Cost.** A quote, where the plan names its committee and no `maxCharge`.

**Test.** `TestTheModuleSignsNoRequestWithoutALimitOnItsCharge`
