# Sign-in refused a member of one group

**Found by.** An independent test of the connectors.

**Showed.** A token with `"groups": "voters"` was refused.

**Cause.** Only a list was read.

**Fix.** A string is one group.

**Test.** `TestWhoIsAdmitted`
