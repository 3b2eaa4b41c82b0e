# A name could put a formula in an export, and a long one spoil a message

**Showed.** `Ann;=1+1;` was exported as it is, and a spreadsheet that splits at semicolons has a formula there. A long subject or name in Chinese made a line of 2,200 bytes, where mail allows 1,000.

**Cause.** Only a cell's first byte was looked at. Headers were not folded.

**Fix.** An apostrophe goes wherever a formula could begin. Headers are folded between encoded words.

The explorer's CSV was left out, until the fourth session's tester of clients found that. `TestPages/VerifyAResult` compares it with the command's, and fails without that part of the fix.

**Cost.** None.

**Test.** `go test ./internal/cli/... -run 'TestNoPartOfACellIsAFormula|TestNoLineIsTooLongForAMailServer'`
