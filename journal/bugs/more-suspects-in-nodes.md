# More suspects in the nodes and the rules

**Found by.** Reviews and independent tests, by reading or once. Those that were shown have their own files. Of these, only the first was run, and those that name a test, which is expected to fail.

## They do not happen

| Suspect | Why |
|---|---|
| `results --wait` hears of a loss a minute late | It took at most 0.5 s in three runs on real processes. [`vote` was late](stub-waits-on-a-stopped-path.md) |
| A replica that once predated a loss gives up a sound database at a later trip to the gate | That is judged only while the gate copies a log. One that has opened comes back only for a snapshot, or with a condemned database, and copies no log in either case |
| A replica with many processors checks so many large dealings that it passes its memory | They now share 640 MiB, however many processors there are |
| A liar leaves bundles out of a page of the log | No reader takes their absence for an answer. `audit log` and enlargements use no bundle. The search for a fork then finds no proof, and the liar could as well have refused the page |

## They can happen, and are left

| Suspect | Why |
|---|---|
| A member keeps a failed poll's secret after the ledger's time leaps | [Mended in version 4](secret-kept-after-a-leap.md). It had erased only once its own clock reached the end too |
| A lying replica hides an early close from members who have under 30 s to decrypt | Heartbeats tell them within that time. One liar can fail any poll anyway, by stopping the ledger. `TestBugAWatchHidesAMovedCloseThroughAShortWindow` |
| A liar slows a dealer | It looks like the dealer's own slow link, on which [a second copy would make both late](slow-dealing-sent-to-all.md). `TestBugALiarThatReadsSlowlyTakesADealersTime` |
| Liars keep honest heartbeats out of the log for three days | The rules cannot tell that from death, and dead stake would otherwise stop every poll for good. SECURITY.md says so. `TestBugHeartbeatsThatAreKeptOutTakeMostOfTheStakeFromTheDraw`, of the rules alone |
| Q retired keys forge a receipt that is checked offline | With no later record, nothing tells them from the present keys |
| A box that never returns holds a leaver's stake | Until the retention ends. The leaver may have pieces that the box's successor needs. `TestBugABoxThatNeverReturnsHoldsALeaversStake` |
| A large box takes minutes to be level | It must copy and check every ballot |
| A gateway that keeps restarting, or lies, holds a seal | [Edition 4](../edition-4.md) waits in doubt on purpose, until a last moment |

## Not tried

These [now have tests](waits-at-gateways-and-boxes.md).

| Suspect | What is known |
|---|---|
| A flood over HTTP/2 holds seals | It looks like a proxy with a crowd behind it. The result warns |
| Ballots that boxes refuse keep other polls' waiting for 3 s | It was never measured |
| TCP backs off after a cut, off Linux or beyond a proxy | The kernel's count of retransmissions is out of reach there, and pings end the connection after 30 s |
