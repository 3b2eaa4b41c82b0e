# Members that were switched off were shown as able to decrypt

**Showed.** Six members of 11 were switched off in turn. 45 s after the sixth, `poll show` said "11 of 11 can still decrypt", and 120 acknowledged ballots got no tally. Moving six to new machines with `identity.key`, the only backup that the manual allowed, failed the poll too.
By arithmetic, at 300 polls a day that loses one poll in 11 days if a tenth of operators go during a poll, and 3.5 a day if a fifth do.

**Cause.** The figure left out only members that had reported a lost key, which one that is off cannot do.

**Fix.** `poll show`, the console and the explorer ask the ledger whether each member's operator is away, and warn once half of the spare members are missing. If they cannot find out, they give no figure. The quote has the odds, and the manual a way to move the whole keys folder.
An operator that is set aside but heard from counts as present, since it can still give its share. Resharing the key to fresh members would remove the limit, but is new cryptography. Failing the poll early would throw away ballots that returning members could still decrypt.

**Cost.** A call for each member: at each `poll show`, and by default every 30 s from a console or an open page of the explorer. Losing the threshold still loses the poll, and voters are not warned.

**Test.** `go test ./internal/cli -run TestACommitteeThatMoves`, which runs the manual's commands with another folder for the new machine, and `go test ./web/browsertest -run TestThePagesWarn`.
