# `poll issue` guessed whose pass to replace, and what a newcomer weighs

**Showed.** On a roll whose names are membership numbers, `--replace 2` revoked the pass of member 3, who has voter number 2. Member 2 would have been sent that one's new pass.
In a poll made with `--weight-column Shares`, a late roll without that flag gave weight 1. `--address` with no `--replace` was ignored. `poll show` counted used spare numbers as free.

**Cause.** Digits were always a voter number. The column that was passed over was named only once the pass was issued. The count left out revocations.

**Fix.** Each doubt is refused before anything is issued, with the flag that settles it. `"#2"` is always a voter number.

**Cost.** A script for such a roll needs `#`, or `--weight-column`.

**Test.** `go test ./internal/cli -run TestIssueDoesNotGuess`
