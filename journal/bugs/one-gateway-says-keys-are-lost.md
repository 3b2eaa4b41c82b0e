# One gateway had a poll run twice

**Found by.** An independent test of what each party is trusted for.

**Showed.** A false `lost` made `poll show` and the console advise a second poll. The two results showed a vote.

**Cause.** The field was copied from one answer.

**Fix.** A key counts as lost only if both gateways say so. Proving the leaves would need a new field in the API.

**Test.** `TestAPollRunsItsCourseBesideOneLiar`
