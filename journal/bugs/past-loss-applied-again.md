# Applying a past loss again made an empty disk count as sound

**Found by.** An independent test of the operator's tools.

**Showed.** A replica was replaced from its offline copy, and the last loss's plan was applied to it. With another barred, the ledger opened without 6 confirmed ballots.

**Cause.** `apply` took it that nobody has promised anything in a new era, and its check that the replica had not run went by the old floor.

**Fix.** A replica that comes late, or again, or after the era has a record, is left blank and marked unless it has its data and its original floor.

**Cost.** Such a replica draws on the allowance until it has caught up.

**Test.** `TestApplyingAPastLossAgainMakesNoEmptyDiskSound`
