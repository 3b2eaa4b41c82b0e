# One replica's answer kept a poll shut after the liar had gone

**Showed.** 45 s after the liar was stopped, every voter's client still called both honest gateways liars.

**Cause.** A gateway checked the proof and the key, but kept and served the whole answer, with a false stage and false notes.

**Fix.** It keeps only the record that the proof gives, the key, and a proof that it has put together again: the leaves and their paths, and
a checkpoint with nothing but true signatures.

**Cost.** The copy that voters get has no turnout. It was already allowed to be old.

**Test.** `go test ./internal/lab/liar -run TestOneAnswerOfAFollowerKeepsAPollShutAfterTheLiarHasGone`
