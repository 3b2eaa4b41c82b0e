# A `poll create` that was edited and run again paid twice

**Showed.** The command was killed once its request was made, and run again with another `--closes`. It paid for a second poll, and with `--json` did not even warn.

**Cause.** A saved payment is known by what its command asks, so any edit made another.

**Fix.** Before it signs, `poll create` settles the account's other saved requests that no running command holds. One that was refused, or whose poll has
closed, is forgotten. For a poll that is still open it pays nothing, and says how to finish that one, cancel it, or have both.

**Cost.** After a kill, a script's next `poll create` stops until somebody decides, or the first poll closes. Settling sends the earlier request, which makes
its poll if it has not expired. A transfer of another amount is still taken for another transfer, with a warning.

**Test.** `go test ./internal/cli -run TestACreateThatIsEditedAndRunAgainPaysOnce`
