# A gateway that dripped bytes held a read of the module for ever

**Showed.** One gateway had only a refusal to give, such as "no receipt", and the other sent ten bytes a second. After fifteen minutes of simulated time the read had not ended. Nor had a quote.
So a late voter's page would have stayed at its look-up.

**Cause.** [Any byte](javascript-on-a-slow-link.md) gave the wait for a second gateway five more seconds. The call that dripped was ended after 45 s, but was then made again.

**Fix.** Bytes earn only the time that they take at 1 KB a second, and the whole wait is two minutes at most. The refusal is then given as a lone word.

**Cost.** If a liar refuses and the honest answer takes over two minutes, the caller is told that there is no sure answer.

**Test.** `go test ./web/moduletest -run TestASlowLinkCostsOnlyTime`, in the four cases "is not kept from a refusal", which fail without the fix.
