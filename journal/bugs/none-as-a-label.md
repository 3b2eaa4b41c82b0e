# `vote` took `none` for a step called None

**Showed.** On an optional scale with the label "None", the word for no answer was counted as that step.

**Found by** the fourth session's tester of clients, by reading.

**Cause.** Labels were tried first.

**Fix.** It is refused, with a spelling for each meaning: `#0` and `#none`.

**Cost.** The voter of such a poll runs the command again.

**Test.** `go test ./internal/cli -run TestNoneIsNotGuessed`, which fails without the fix.
