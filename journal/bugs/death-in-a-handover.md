# One death as a handover begins stopped the ledger (open for rosters of three)

**Found by.** A reading of the documents, and then an independent test on real processes.

**Showed.** At 3 of 4, three of the new roster ran, and waited for the fourth.

**Cause.** Every replica restarts at a handover, and with none open the gate heard from all.

**Fix.** A replica that was open, and has applied the charter, hands its next process a token through a pipe. It names the era, the vote and the log's end.
If a peer is silent for 300 ms, a holder makes do with the answers of a majority, and otherwise passes the gate as always. Newcomers then come in beside those that are open.

A token says only that this disk has forgotten nothing. The machine may have been paused and replaced, so it is void unless all of these hold:

- A majority of clocks each put its last entry under 10 s ago. [Peers of version 4.0 do not count](token-beside-version-4.0.md).
- No peer has heard another process of that replica in the era.
- No peer has served in the era.

None is given if the roster shrinks or a stayer changes seats, which no command plans. Old and new majorities then need not meet.

| Tried | What came of it |
|---|---|
| [The machine's memory](../memory-across-restarts.md) | It lost confirmed data, and was undone |
| A token that skips the gate | A review forked the ledger with it in 10 runs of 10, by waking a machine after its replacement had signed |
| Going by the replica's estimate of ledger time | By reading, that does not move on while its own clock, stopped by the pause, is one of a bare majority |

**What is left.** A fork needs a replacement that has signed within 10 s of the charter, and every peer that the woken machine reaches to have restarted since without having served.

**Still open.** The stayers that are left must be at least half of the new roster. At 2 of 3 one is left, and the newcomer cannot tell it from a replica that is cut off. The ledger then waits until the other is back or barred, and loses nothing.
The same holds if the dying replica's peers need over 10 s to restart, or on Windows, where a replica cannot restart itself.

**Measured** on real processes at 3 of 4. A stayer, the leader, the newcomer or the leaver was killed or paused once the charter was applied, at the first record, at its restart or at its gate. In 11 such runs the rest were ready 1.2 to 2.5 s later; version 4.0 stayed closed.
In three more, the paused stayer was replaced, the replacement signed and died, and it woke. Every receipt checked, and each audit passed.

**Cost.** None without a fault.

**Test.** `TestTheLedgerGoesOnIfAReplicaFallsSilentAsAnEraBegins`, `TestTokensLetAnEraBeginWithoutAStayer` and `TestRandomSchedulesFromAHandover`. `TestAPausedMachineThatWakesAfterItsReplacementForksNothing` fails with any one of the three conditions taken out.
`TestBugAStayerOfThreeThatFallsSilentAsAnEraBeginsStopsTheLedger` is expected to fail.
