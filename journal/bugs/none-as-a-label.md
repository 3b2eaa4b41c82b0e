# `vote` took `none` for a step called None

**Showed.** On an optional scale with the label "None", the word for no answer was counted as that step.

**Found by** the fourth session's tester of clients, by reading.

**Cause.** Labels were tried first.

**Fix.** It is refused, with a spelling for each meaning: `#0` and `#none`.
The tester u-clients then found the same for an option called None, in a pick that may be blank or a ranking with ties, where no spelling gave a blank answer. That is mended in the same way, and the case of `TestParseAnswer` that had the name win now wants the refusal.

**Cost.** The voter of such a poll runs the command again.

**Test.** `go test ./internal/cli -run TestNoneIsNotGuessed`, which fails without the fix.
