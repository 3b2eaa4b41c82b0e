# Three bytes from a gateway had sound boxes blamed

**Found by.** An independent test of what each party is trusted for.

**Showed.** 8 of 12 audits could not get their ballots, and named a keeper.

**Cause.** A row kept a field that no proof covers, and then equalled no ballot's row.

**Fix.** The client drops such fields, and so does a gateway before it compares.

**Test.** `TestAPollRunsItsCourseBesideOneLiar`
