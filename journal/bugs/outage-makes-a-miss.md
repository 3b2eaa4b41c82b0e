# An outage made a miss out of a short window

**Showed.** A key window of ten seconds, with the ledger out from its sixth second for a minute. An operator that had had six seconds got a miss, and after three it was set aside.

**Cause.** The wait was measured to the entry that ended the poll, which is when the ledger came back.

**Fix.** From the second edition it is measured to the deadline, less what outages took of the window.

**Cost.** A change of the rules. A member that is absent from a window of just a minute gets no miss if any outage touched that window.

**Test.** `go test ./internal/protocol/rules -run TestBugAnOutageMakesAMiss`.
