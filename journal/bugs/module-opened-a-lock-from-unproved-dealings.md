# The module opened a lock from dealings whose proofs it had not checked

**Found by** reading, [when it was written](../elections-in-the-console.md#a-lock-in-javascript). An independent test of version 4.0 listed it again.

**How it showed.** Handed a dealing whose proof had been spoilt, the module still worked out the release. Go refuses. After a reset one signed request can make a second poll with the same lock, and keepers who lie could log the first poll's dealings as the second's. To release the second would then open the first.

**Cause.** The module had no verifier of the proof engine, and took the keepers' word.

**Fix.** `organising/dealing.js` has a dealing's equations, and `proofcheck.js` the engine's verifier. Each dealing is held to the poll's own digest, which the module works out again, and to its members' keys. That is done after the files have come, one dealing at a time, so that no gateway is taken for slow meanwhile.

| Option | Verdict |
|---|---|
| Import the second verifier | The module is installed by itself, and the two are to share no code |
| Refuse any poll whose request could have crossed a reset | It guards one use of false dealings, and refuses honest polls |
| **A verifier of its own** | **Chosen.** It uses the prover's field, transform and chain |

**Cost.** About 6 s of one processor, on a crowded machine, for each locked result that the module reads or releases: 11 dealings at the standard profile, in two runs. It also fetches the members' keys, which is 13 KB each. A result that has been released costs one more call to read.

**Test.** `TestTheModuleOpensNoLockFromFalseDealings`. Every test in which the module releases a poll shows that it takes Go's proofs.
