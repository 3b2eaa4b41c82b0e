# One gateway stopped every new poll

**Found by.** An independent test of what each party is trusted for.

**Showed.** It claimed 30 operators of 11, and each request for a committee of 21 was refused.

**Cause.** Of two offers, the larger committee won.

**Fix.** Where they differ, 30 operators must be proved from the log. Falling back whenever the other gateway refuses the large committee was rejected, since a liar could then shrink it. A liar could [still count those who had gone](away-operators-count-for-a-liar.md).

**Test.** `TestOneGatewayCannotSizeTheCommittee`
