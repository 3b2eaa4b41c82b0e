# Go's `Vote`, called again after its deadline, said AlreadyVoted

**Showed.** The committee was paused for as long as the call had. The ballot was then counted, and the same call again was told that another ballot had been. The caller never got a receipt.

**Found by** the fourth session's tester of clients.

**Cause.** Each call made a new ballot, and dropped it and its tickets with the error. The command, the page and the module keep theirs.

**Fix.** A `Network` keeps the ballot of a call that ended with no verdict, and sends it again for the same link and answers.

**Cost.** Up to a thousand ballots, in memory only. A new process still gets `AlreadyVoted`, and `quorumglass receipt get` fetches the receipt.

**Test.** `go test ./client -run TestAVoteThatIsGivenUpAndMadeAgainGetsItsReceipt`, which fails without the fix.
