# A revocation or enlargement that took effect was refused when it was sent again

**Showed.** Once the poll had ended, an unexpired copy of either was told `TooLate`, though the final record had its effect. After a lost reply that was the only answer.

**Cause.** Neither write is remembered, and `AnswerFinal` had no case for them.

**Fix.** They are answered from the final roll, and from the index of revoked voter numbers, which is kept for good. That holds after the write has expired too.
An enlargement's outcome now also says whether it was this write that raised the roll, so that two copies of a console can tell whose the new voter number is.

**Cost.** Up to 1,000 reads of the disk for a revocation of a poll that has ended, which [its caller pays for](refused-writes-unpaid.md). No rule changes.

**Test.** `go test ./internal/node/ledger -run 'TestBugAnAcceptedRevocation|TestAnEnlargementIsTold'`.
