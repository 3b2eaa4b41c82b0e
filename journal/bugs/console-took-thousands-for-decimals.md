# The console took a weight of 2.000 for 2

**Showed.** In "Add a voter", and the result was turned by it. A budget of `10.000` was saved as 10, while its field went on showing what was typed.

**Found by** the fourth session's tester of clients.

**Cause.** A field's number was rounded. The browser's own check stops only a fraction that is not zero.

**Fix.** A field takes digits only. With anything else a form is not sent, and a draft's field is emptied, with a message.

**Cost.** None.

**Test.** `go test ./web/browsertest -run 'TestConsole$'`, which fails without the fix.
