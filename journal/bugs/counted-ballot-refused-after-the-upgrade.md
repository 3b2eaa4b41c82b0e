# After the upgrade, a counted ballot was refused as `Gone`

**Showed.** In [the eighth outside check](../outside-check-8.md), ballots of polls that version 2.1 had sealed were posted again after the upgrade. All 102 were refused as `Gone`, and 12 of them had receipts.
The Go client and the module ask the log after that refusal, so only a plainer client was misled.

**Cause.** The gateway finds a ballot's fate in a poll's rows, and such a poll has none. It also took any receipt of version 2 for a false one, since it looked for the voter in the receipt's row.

**Mended.** It answers such a poll's ballots from its receipts: with the receipt, `AlreadyVoted` or `TooLate`.

**Test.** `go test ./internal/lab/recordings -run TestAPollThatVersion2SealedAnswersItsBallotsAsBefore`.
