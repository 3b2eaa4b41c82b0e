# Commands exited with 0 when no mail had gone, or their result was not written

**Showed.** `poll invite` exited with 0 when the server had refused every message. When the poll closed first it said "1 sent, 0 waiting, 0 failed" of three.
`checkpoint get` exited with 0 with its output on a full disk.

**Cause.** Sending counted as done once nothing was waiting. Errors of writing text were dropped.

**Fix.** `poll invite` and `poll remind` exit with 1 for refused messages, and with 3 if the poll closed first. A result that cannot be written is an error.

**Cost.** A script that sends to a roll with a dead address now sees a failure. The other messages have gone.

**Test.** `go test ./internal/cli -run 'TestInviteFailsIfAMessageIsNotSent|TestAResultThatCannotBeWrittenIsAnError'`
