# A `poll remind --at` that was cut short, run again, began a second reminder

**Showed.** The mail server went down after three reminders of six. After the same command again, four voters had two.

**Found by** the fourth session's tester of clients.

**Cause.** [The first fix](reminded-twice.md) looked for an unfinished reminder only if the new one was due at once.

**Fix.** Every `poll remind` looks first, and finishes that one at once.

**Cost.** Somebody who did want a later reminder runs the command once more, as it tells them.

**Test.** `go test ./internal/cli -run TestAReminderThatWasCutShortIsFinishedAndNotRepeated`, whose second case fails without the fix.
