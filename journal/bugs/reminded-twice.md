# A `poll remind` that was cut short, run again, reminded some voters twice

**Showed.** The mail server went down after one reminder of three. The same command then sent three more. A kill did the same.

**Cause.** Each run began a new reminder, for all who had no message waiting.

**Fix.** While a reminder's messages are waiting, a `poll remind` that is due at once only finishes it, and says so.

**Cost.** Somebody who did want a new reminder runs the command once more. A kill after the last message, and before the exit, leaves nothing to finish, so the next run is a new reminder.

**Test.** It fails without the fix:

    go test ./internal/cli -run TestAReminderThatWasCutShortIsFinishedAndNotRepeated
