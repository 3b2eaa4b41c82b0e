# The page took receipts that the audit refuses

**Showed.** A gateway added one line to a true checkpoint. The page showed a verified receipt, whose saved file then failed `receipt check` and `audit --receipt`.

**Cause.** The module passed over signature lines that Go calls malformed. And it saved the gateway's own JSON, with whatever else only JavaScript would read.

**Fix.** The module refuses those lines, and measures a checkpoint in bytes. The file is written anew from the fields that were checked.

**Cost.** None.

**Test.** `go test ./web/moduletest -run 'TestBugThePageTakesReceipts|TestASavedReceipt'`. The first has four more kinds of line.
