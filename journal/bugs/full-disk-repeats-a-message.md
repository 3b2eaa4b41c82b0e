# With a full disk one voter was mailed again and again, and nothing was shown

**Showed.** The desk's file was made to refuse writes while it sent. The same message went out at each try. By reading, `poll invite` would never have ended.

**Cause.** The message could not be marked as sent, and the trouble could not be saved for the page or the command to read.

**Fix.** The sender keeps both in memory, and tries only the mark again.

**Cost.** None. A restart meanwhile repeats that one message, as after a crash.

**Test.** `go test ./internal/organiser -run TestAFullDiskRepeatsNoMessageAndIsShown`
