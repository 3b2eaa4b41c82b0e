# One poll's opening rush shut out others' voters, with no warning

**Found by.** A stress test of 71e4a018, on real processes.

**Showed.** A crowd came within 8 s to a poll that had an hour, at nodes that shared one core. Five small polls closed in the next 50 s. Their 20 voters ran `vote` 5 to 20 s early, from the crowd's address. Crowds of 10,000 to 14,000 cost up to 16 of them their votes, and results and audits were clean. From another address none of 40 was lost.

**Cause.** Connections take turns by address, so each of a voter's reads waited behind the crowd, and opening the poll took 7 s or more. A stub is dated before that wait, but a look-up earns nothing. Knocks come from another address, and passed.

**Fix.** A gateway measures how long any caller waits: in the accept queue, for a turn to be read, or by being turned away. A second or more is a break of its own, as a standstill is. The rules already count a break that touches the last W, or lasts W in the last minute, so no edition is needed.
A poll that failed gave the warning only in the audits and the explorer. Now its error, `poll show`, the libraries, the console and the pages do too.

| Weighed | Why not |
|---|---|
| Give a ticket for a look-up | It names no voter and no choice, so anybody could take one and decide after the close |
| Count one voter as given up in each poll that closes | A gateway that lags may not have read of the poll. And "up to 2 voters" is false if 15 were lost |
| Go by the lag that holds the seal | It omits the accept queue, where 4,097 connections waited. It includes a connection's own backlog, which one stranger can make as old as they like. So that counts only on a voter's or a proxy's connection |
| Warn of any connection that is turned away | One burst of 8,193 would do it. That counts only once the processors have been short for a second |

**Measured** on four cores of a crowded machine. Every run is here.

| Build | Crowd | Voters lost, of 20 | Polls that lost one | Of those, clean |
|---|--:|--:|--:|--:|
| 71e4a018 | 12,000 | 5 | 3 | **3** |
| with the warning | 12,000 | 1 | 1 | 0 |
| and [the new pool](crowd-outnumbers-the-connections.md) | 14,000 | 8 | 4 | 0 |
| | 10,000 | 5 | 3 | 0 |
| and all later changes | 12,000 | 3 | 2 | 0 |

All five results warned in each of the last four runs, so ten of 20 warned though they lost nobody. In the lab's `small-opening`, whose voters have their own TLS connections, nine results of 11 warned, and those were the nine that lost voters.

**False warnings.** Two polls closed under each of these, at a gateway with one core.

| | Results that warned |
|---|--:|
| Nothing; stops of 0.12 s, twice a second; six busy processes on its core | 0 of 6 |
| One stranger, with 9,000 connections that send nothing, or one byte, and are always renewed | 0 of 4 |
| 16 connections that pipeline requests, or one that floods it with empty HTTP/2 frames. Each uses up the core | 0 of 4 |
| 64 connections of such frames | 2 of 2 |

The last is [an older bug](waits-at-gateways-and-boxes.md): their backlog held the seal until its last moment, and no delay was reported. While that backlog lasted, a flood of connections was turned away, and that was reported too.

**Cost.** These voters are still lost. A gateway that is starved for a second at a close is named, which also covers [those that knocks named](lost-packets-name-sound-gateways.md) on starved cores. Off Linux the accept queue is not seen, but for the knocks that wait in it.

**Test.** `TestAResultWarnsIfCallersWaitedToBeRead`, `TestAPollThatFailsForTooFewBallotsSaysThatVotersWereShutOut`, and those in `internal/net/limit/delay_test.go`.

## Still open

At first some were even [owed a receipt](../../docs/promises.md#receipts): three of 91 in one run of `small-opening`, and one of 69 in [a later one](../outside-check-11.md). Each read of their stubs had waited behind the crowd.
With [one wait for a connection](../crowds-on-real-nodes.md) none was. But a voter who comes while the crowd is still coming, from its address, looks like any of it until after a handshake. Eight such were lost, with warnings.

`TestBugAnOpeningRushLosesOtherPollsVoters` plays it, with `HEAVY=1`.
