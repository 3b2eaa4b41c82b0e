# The balance of a busy account cannot be read

**Open.**

**Showed.** On real processes, with 5 of 7 replicas at round trips of 0 to 120 ms. At 30 transfers a second from one account, `balance` took 10 s or failed as `Unavailable`. At 100 a second it always failed. No figure was wrong.

**Found by** the tester of the core, in the last session.

**Cause.** A balance has no proof, so a gateway passes it on only if Q replicas give the same. Each reads at another moment.

**Not mended.** The median of their answers would always be there, but a liar could then make it a sum that the account never held. That trades a wait for a wrong answer.
The cure is to ask all for the balance at one revision, for which replicas would have to keep accounts' recent changes. That was not built.

**Cost.** None, since nothing has changed.

**Test.** `STRICT=1 go test ./internal/node/gateway -run TestBugTheBalanceOfABusy`, which is expected to fail.
