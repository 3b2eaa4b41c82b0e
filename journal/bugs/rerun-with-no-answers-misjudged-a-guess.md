# A run with no answers threw a guessed election's ballots away, or cast them in the wrong one

**Found by** a tester of the fixes to version 4.0.

**How it showed.** In an outage a member's `vote` got tickets for an election that it had yet to confirm, and was killed. They ran it again with no answers, which sends the saved ballots.

- At a terminal, or once the ledger was back, it said that two polls were open, and deleted the ballots. After the close, the member was lost. Version 4.0 did this too.
- If only one gateway answered, the ballots were counted, even if another election had been open at the first try and had ended since. Version 4.0 refused them.

**Cause.** Only a run with answers held the whole sheet to its first try. Without them, each contest confirmed its own guess, and took the other contests for rivals. But if the present list was doubtful, the sheet's confirmation took the place of those, and it went by the present time.

**Fix.** A run with no answers reads when its saved ballots were first tried, and confirms the sheet as of then.

**Tests.** `guessedsheet_test.go` in `votecmd`.
