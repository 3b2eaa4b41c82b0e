# A poll with next to no key window was taken, and blamed live members

**Showed.** A request that closed in 100 ms was charged for, and failed as `KeyGenTimeout`, naming every member. An outage that held a request up did the same.

**Cause.** The least window was checked against the windows that were asked for. The close cuts the key window short whatever those are.

**Fix.** From the second edition a request is refused unless it closes at least `min-window` after ledger time. If the draw then takes most of the time, and leaves under half of
that window, the poll fails as `LedgerUnavailable` and blames nobody. The lab's checker had the same fault: it held that members owed their dealings in a window of any length, and so called
a right `LedgerUnavailable` wrong. For a while the checker excused a draw in the last second before the close; [that is out again](review-excuses.md).

**Cost.** A change of the rules: no poll is shorter than `min-window`. Three scenarios and the fixture of `FuzzCommand` have polls of 1 to 5 s, and now run with a least window
of 1 s. Their expected output is unchanged, and the scenarios also run as they were in the first edition.

**Test.** `go test ./internal/protocol/rules -run 'TestBugAKeyWindow|TestALateDraw'`. The checker's excuse for a late draw is [gone](review-excuses.md), and its test with it.
