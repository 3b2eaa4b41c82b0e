# Breaking the third fixes: the gateway, its holds and the seal

**Found and mended.** [Tickets were sealed over early](tickets-sealed-over-early.md), and by a replica that [had just woken](woken-replica-seals-over-tickets.md) or [could not hear the survivor](deaf-replica-seals-over-tickets.md).
A liar could [hide new settings](liar-hides-settings-from-a-gateway.md), and a hung look-up [kept answered ballots](answered-ballots-stay-in-memory.md). With all of those, 5,000 plain and 3,000 harsh seeds passed, and so did `gateway-at-close`.

**Open.** [A replica that restarts forgets the named voters](restart-forgets-named-voters.md). A note for [the false release](false-release-leaves-no-mark.md) was weighed again, and not built.

**Attacked.**

- *A standstill that is only starvation.* The outside check ran with no fault, with all nodes and four busy loops on one shared core. The ledger itself gave way: 2 of 21 polls completed, neither with a warning.
  Some releases of the failed ones did say that they began late. A gateway that reads nothing for 1.5 s at a close does shut voters out, so that is true.
- *Two faults at the close,* in six rounds of the outside check on two crowded cores: a gateway with the leader, and all nodes. The last lost 6 owed ballots to [a slow restart](slow-restart-loses-voters.md), with members back 2.8 s after their start. The rest passed.
- *The earlier second upload.* In one surge each of 4,443 ballots on three cores, a ballot went to 1.37 gateways with the new policy and 1.44 with the old. The voters shared those cores and ran late, and their round trips were short.
  By reading, an extra upload needs a receipt within 1.4 s, which an overload does not give.
- *Version 2.0.* Its gateways list no tickets, so `process` is never compared, and its replicas ignore the field. An upgrade under the outside check passed.
- *By reading only.* `arrive`'s second look-up is charged as the first is. A fetch hedges early once, and not when the replicas are strained. Doubled heartbeats are bounded by their 5 s.
  A stale lapse delays only the replica that heard the gateway. The only gateway's 15 s is at most G / 5, and is a known issue.
- A word that is over 0.2 s behind a later one can still clear a gateway's list of tickets until its next. That takes a stalled connection at the survivor, and was not shown.

**Changed tests.**

- The two slow voters: as strict. The old cases pass under new names, by the real policy. The expected failures are harder cases of the same bugs.
- `TestAGatewayThatKeepsRestartingHoldsTheSealOnlyForItsVoters`: the same instants, with a process for each restart.
- `TestTheSealWaitsForAFailedGatewaysVoters`: it had only gained a case. Its case that demanded a seal before G was wrong, and is replaced.
- `vectors.json`: two stories are new, and two differ in when a second gateway is due. No story's stated outcome was changed.

**Not tried.** A full rush, a browser, a cut of one real link between a gateway and a replica, and the mutants, of which two were reworded.
