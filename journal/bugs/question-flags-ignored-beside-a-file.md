# `poll create FILE --max 2` paid for a poll that ignored the flag

**Showed.** The poll said "pick 1". So with `--min`, `--question`, `--score`, `--optional`, `--variance` and `--ties`.

**Found by** the fourth session's tester of clients.

**Cause.** Only the three flags that make a question were refused beside a file's questions.

**Fix.** All of a question's flags are.

**Cost.** None.

**Test.** `go test ./internal/cli -run TestScripts/drafts`, which fails without the fix.
