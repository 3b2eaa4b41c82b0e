# Four more calls cost a replica work that nobody paid for

**Showed.** By reading every procedure, after [the first round](unpaid-reads.md). None was staged as a flood.

**Cause.** What a gateway relays has no rate at a replica, so a charge there does nothing unless the work also takes turns. And `KeepHolds` waits for no turn at all.

**Fix.** The four are in bold.

| Call | Work that its reply does not show | What bounds it | What an honest sender keeps to |
|---|---|---|---|
| `Submit`, a request | a quote, and a pass over the open polls | **now in turn, at the replica and at the gateway** | 64 KiB, of which 32 are text |
| `Submit`, a revocation | a look-up for each number | charged, and in turn | 1,000 numbers; our clients send one |
| `Submit`, the rest | proofs; a place in the log; a refusal's signature | rations by signer; a gateway charges for each replica | 8 MiB; the largest dealing has 1.4 MB |
| `SubmitBatch` | up to 32 signatures and 64 batches, if refused | charged; **no longer relayed** | 32 clashes of 15 KB, in an entry of 1 MiB |
| `KeepHolds` | two passes over all polls, under the lock that every gateway's call needs | **now only over the caller's closed polls** | 256 releases and 4,096 polls, cut by the sender: 50 KB of 64 |
| `WatchJobs` | its ids; history; a pass over the open polls | charged; history in turn, and **now the pass too, beyond 512 polls** | 4,096 ids; beyond them `Follow` asks every 5 s instead |
| `GetQuote`, `ListJobs`, `ListOperators`, `GetSlices` | a quote; scans; dealings | charged, and in turn | pages are cut by the reader's measure |
| `GetFates`, `GetOperator` | look-ups | charged, and in turn | 4,096 numbers and 256 epochs, cut by the senders |
| `GetBlobs` | 32 look-ups | in turn unless cached | 32 anchors or proofs have under 5 MB of 8; dealings go singly |
| `GetJob`, `GetReceipt`, `ListBatches`, `GetLeaves`, `GetCheckpoint` | hashes, each read once for a request | they are in the reply | pages of 2 MiB |
| `GetStatus`, `GetAccount`, `GetSettings`, `AwaitNeed` | a barrier, a signature, a wait | what any request pays | |
| `GetBallots`, `Rebuild` | pieces from members | charged before they are fetched; a rate | 64 ballots |
| a cast | two signatures and two tickets; a poll's look-up; a proof | its upload; a rate; a pass | 192 KiB; the largest known has 51 KB |
| a member's connection | a handshake, and a question to each replica | 2,000 a second, and 32 questions at once | one stream for each key |

**Cost.** A request for a poll can wait for a turn behind other callers' costly reads, as its quote did already.
The registry has room for 50,000 operators, and a replica for the connections of 16,384: beyond that they share worse, which nobody has tried.

**Test.** `TestCostlyReadsAreChargedAndWaitTheirTurn` and `TestAWatchAmongManyPollsWaitsItsTurn` in `node/ledger`, `TestAGatewaysCallTouchesOnlyItsOwnClosedPolls` in `ledger/holds`,
and `TestCostlyWritesTakeTurns` in `node/gateway`.
