# A poll's file lost an option called Null

**Showed.** `options: [Yes, No, Blank, Null]` was launched with three options, and `- #1 Harbour` was left out. `max: 10.000` was 10, and `min: 010` was 8.

**Found by** the fourth session's tester of clients.

**Cause.** The YAML library leaves a null out of a list of texts, cuts a fraction off, and reads a leading zero as octal.

**Fix.** All those are taken as the text that was written, which is refused where a number is wanted. An empty item is refused, with its line.
A second tester found that a title or a question of `Null` was still dropped, and all after a line of `---`. The first is kept now, and the second refused.

**Cost.** `max: 10.0` is refused too. A `#` after a space still begins a comment, as in any YAML.

**Test.** `go test ./internal/cli -run TestAPreviewFollowsItsFile`, of which eight cases fail without the fix.
