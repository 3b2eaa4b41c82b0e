# Fewer calls, rounds and signatures in a close

In [version 4.0](a-close-in-version-4.md) a poll's close cost the leader 3.5 ms. Signatures took 0.56 of that, raft and cosigning 0.44, and boxes' calls 0.50.
Most of it was paid for each call, command or round, and not for each poll. Four boxes each brought every total's 13 KB, and brought it again 20 ms later if the log had yet to show it.

All figures are from that entry's rig: some hundreds of polls of 6 of 11 close at once, on two shards, with each replica held to a quarter of a core. Two builds run side by side.
The host had a load of 80 to 380, so the counts are firm, and the times are rough.

## When to batch

Waiting for company saves processors and costs time. So the question was how to wait only where nobody loses by it.

| Option | Why not |
|---|---|
| Space all rounds 50 ms apart in a rush, as the prototype did | Receipts, seals and organisers' writes would wait too |
| Ration rounds, with a burst | A network that is merely steady would use the ration up, and each of its tallies would wait three times |
| Wait in proportion to the polls that have lately ended | The last polls of a rush would wait longest, and they are the ones that are timed |
| Wait while many polls are sealed and unfinished | A few dozen that lack members would slow every other for as long as their windows |
| **Wait only while other polls wait behind** | Chosen |

These were reasoned, and not built. A box knows from [its line](a-line-of-polls.md) whether polls wait, and a replica from having 32 sealed polls with no total.
A lone poll, and the last ones of a rush, go as promptly as before. The price is that a close of a few hundred gains less than one of thousands.

## What changed

1. **Totals.** In line, a box calls every 100 ms. Only the first of the poll's carriers that seems well sends the bytes, and the leader keeps up to 16 MiB for each box.
   If Q have signed and the bytes have not come, the answer asks for them. So a box that is dead, slow or lying costs one more call, and no timer runs out.
   An offer that was taken is repeated after a second or two, without the bytes. A call that fails is no longer followed by one for each of its totals.
   A leader of 4.0 is known by its answer, and gets the bytes for the next minute.
   The leader verifies a call's signatures together, and none that comes once the total is on its way.
2. **Rounds.** In a long line, totals, work and heartbeats wait up to 50 ms for a round, as bundles before a close already did. Any other command takes them along at once.
3. **Carriers** send every 100 ms in line, not 30.
4. **No second copy while the log is only late.** Beside a slow signer the cosigned log runs seconds behind, and boxes took that for a leader that had passed them over.
   They now wait while leaves keep coming that are older than what they sent. A follower catches up before it logs a total that came in company.
5. **No second replica for 4 s in a rush,** where it was one. A leader that hangs on purpose now costs that much more there.
6. **Calls are further apart for each that is unanswered,** up to 300 ms, so batches grow with the ledger's queue. A poll's first share waits 500 ms for the rest, not 250. In line, a dead member costs its poll that much more.

## What each gained

**Together they took a fifth off the leader's time, and an eighth off a follower's.** The aim was to cut the rows below to about a third, and that was missed. This is one pair of 300 polls at the standard profile, with no other change of 4.1. The host was so busy that other nodes set the pace, at 25 polls a second, and batches were small.

| For one poll | Before | After |
|---|--:|--:|
| The leader's ms in all | 7.56 | 6.23 |
| Of that: signatures; raft and cosigning; boxes' calls | 0.97; 1.87; 0.89 | 0.67; 1.00; 0.53 |
| A follower's ms | 5.8 | 5.0 |
| Copies of the total that are brought | 4.5 | 1.7 |
| Calls with totals; with work | 1.5; 2.4 | 1.2; 1.3 |
| Writes of raft's log at the leader | 1.25 | 0.73 |

At about 120 toy polls a second, the three rows came to 0.6 to 0.7 ms, of the leader's 2.0.

Each row below is one pair of 400 or 500 toy polls, whose totals are only 1.7 KB.

| Change | The leader's ms | Counts for a poll |
|---|--:|---|
| 1 alone | 3.38 to 3.49: no gain shows | 7.8 KB of offers to 3.4 |
| 2, on top of 1 only | 3.91 to 4.51: **worse** | ticks 0.50 to 0.28, but commands of work 1.26 to 1.89 |
| 2, on top of all the others | 2.29 to 1.96 | ticks 0.42 to 0.23; syncs of the floor 0.26 to 0.16 |
| 5 and 6 | 2.24 to 1.99 | calls with totals 0.63 to 0.47; with work 0.56 to 0.45 |

Fewer rounds did harm at first, most likely because their delay pushed more work past the one second after which carriers asked a second replica. A run before change 5 had a quarter of its work logged twice.
Changes 3 and 4 were not timed alone. Before 4, with the leader dead, a slow follower and 80 ms between nodes, 31% of totals were logged twice. That run was not repeated.
Two more pairs were void, since both builds were still making keys at the close. In one of them both failed the checker for it.

## Signatures

A replica verifies 12 a poll, or up to 16 when batches are small: the 7 authors', 3 boxes' on the total, and 3 for each command of work. The leader verified 4.3 a poll one at a time, and now 0.3.

**A verifier of our own was twice as fast, and was taken out again.** [signatures-in-lanes.patch](signatures-in-lanes.patch) adds up eight points at a time with AVX-512 IFMA. It only ever confirms a whole batch, and leaves every refusal to the library.

| | The library | In lanes |
|---|--:|--:|
| µs a signature, among 12 | 19 | 11 |
| Among 48 | 17 | 8 |
| ms a poll at the leader, in a pair of 500 toy polls | 0.52 | 0.24 |
| At a follower | 0.39 | 0.15 |
| All of the leader's | 4.13 | 3.86 |

That is about a twentieth of a replica's time, for a second, home-made Ed25519 in the path that decides the log. I had expected a gain of three to four times: the 256 doublings of each batch do not shrink with more lanes.

Two more ways were weighed, and not built.

- **One signature for a batch of totals** would save under 3 of 12, or some 0.04 ms. It needs a new form in the log.
- **Taking Q boxes' word for the members' signatures,** as for their proofs, would save 6 of 12. But Q boxes could then put work in a member's name, which they cannot today.

## A leader's death

Followers see its connections close, and the first canvasses within 50 ms. In one run at 80 ms apart, a poll ended 0.9 s after the kill. A leader that falls silent without closing them is waited for 0.8 s more, which is 16 heartbeats.
We left that as it is, since any less would make false elections likelier.

## What is left

Raft's messages and cosigning take about 0.2 ms a poll at 120 polls a second, and go by the second more than by the poll. What the profile calls the scheduler is nearly all HTTP/2's reads and writes, for every kind of caller.
