# A request's nonce that was used again could make replicas disagree

**Showed.** By reading, and then in a test. An account used a nonce again just as the rules forgot it. A replica that was then restarted made a third request with that nonce, which the others refused. It was never released.

**Cause.** Changes are stored once for each group of entries: new answers first, and then the forgotten ones are deleted. No write's id can come back, but a nonce's can. So it was deleted from the disk, and stayed in memory, and
replicas group entries differently.

**Fix.** An answer that is remembered again is not listed as forgotten.

**Cost.** None.

**Test.** `go test ./internal/protocol/rules -run TestANonceThatIsForgottenAndUsedAgainIsStored`
