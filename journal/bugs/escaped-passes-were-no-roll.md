# A file of passes could not make the register again if a name began with `+`

**Showed.** It was refused as not the poll's first roll, though the hint says that it will do.

**Found by** the fourth session's tester of clients, by reading.

**Cause.** [Such cells get an apostrophe](review-4-leads-clients.md), which was read back as part of the name.

**Fix.** The roll is also tried without those. The check in the request's nonce decides which it was.

**Cost.** None.

**Test.** `go test ./internal/cli -run TestAFileOfPassesMakesTheRegisterAgain`, which fails without the fix.
