# The balance of a busy account could not be read

**Showed.** On real processes, with 5 of 7 replicas at round trips of 0 to 120 ms. At 30 transfers a second from one account, `balance` took 10 s or failed as `Unavailable`. At 100 a second it always failed. No figure was wrong.

**Found by** the tester of the core, in the last session.

**Cause.** A balance has no proof, so a gateway passes it on only if Q replicas give the same. Each reads at another moment.

| Option | |
|---|---|
| The median of their answers | A liar could make it a sum that the account never held |
| Ask all for the balance at one revision | Replicas would have to keep accounts' recent changes |
| Once two have differed, ask each for the balances that it sees in half a second | **Chosen.** Q must still name the same one, each after its own barrier |

**Cost.** Such a read has a replica look up to 100 times, or 20 if nothing changes, and counts as ten more requests. Any other is as before.

**Left.** Two gateways still give different balances. So the client takes 4.4 s, at 100 transfers a second on simulated time, and may label the figure as one gateway's word. It was not run again on real processes.

**Test.** `TestTheBalanceOfAnAccountThatIsPaidAHundredTimesASecond` in `net/client`, on whole nodes. `TestTheBalanceOfABusyAccountCannotBeRead` in `gateway` passes too, now that its stand-in answers the new question.
