# Keeping ballots: pieces, not copies

The cap of three pieces and the quota have since changed: see [members-dial-out](members-dial-out.md).

**The problem.** The tally does not need the ballots, but the full audit does, and they cannot be replaced. They must survive
the loss of any three members' disks at t = 6, within 130 KB of disk a ballot. A ballot is 53 KB, so even the least number of
whole copies that survives three losses, four, is 212 KB.

## What was tried

`go test ./internal/node/operator/piecestore -run xxx -bench SixSigners -benchtime 100x -count 2`: six signers store each batch at
once, with fsync, on one virtual disk. The machine was shared and heavily loaded, so trust the bytes more than the times.

| | Disk a ballot | A batch of 1 | A batch of 64 | Survives |
|---|---|---|---|---|
| Six whole copies | 318 KB | 2.2, 2.4 ms | 12, 17 ms | five losses |
| Four whole copies (not built) | 212 KB | | | three |
| Six pieces, any three rebuild | 106 KB | 2.0, 2.0 ms | 5.9, 6.7 ms | three |

Computing one's own piece of 64 ballots takes 0.35 ms for a seat that keeps plain bytes and 0.46 ms for one that keeps parity
(`go test ./internal/net/pieces -bench .`), or 7 µs a ballot beside some 500 µs to verify it. I had expected to trade CPU for disk;
there was no trade.

## Decisions

- **A piece's number is the member's number**, in one code with a piece for each of 32 seats. So a member signs before anyone
  knows who else will, a gateway sends every member the same request, and a stand-in needs nothing but the batch. Numbering
  pieces by their place in the certificate would have needed a second round.
- **Never more than three pieces to rebuild.** At t = 11, eight would cost 1.4 times the bytes rather than 3.7. But pieces carry no
  proof, so a reader facing liars tries subsets: 1,140 at most with three of twenty, 125,970 with eight. Putting the pieces'
  hashes in the certificate would lift that limit, at the price of every member computing all n pieces. It is the next step if
  large committees' disks matter.
- **One append-only file a job.** A file for each batch would round an 18 KB piece up to 20 KB and need the folder synced each
  time. Pebble in each of thousands of processes would cost each its own caches and goroutines. Neither was measured.
- **A repeated batch is written over itself.** My first plan was to find it in the index and sign at once. But the index may
  describe bytes that only reached the page cache, or whose sync failed. Writing the same bytes again is safe against tearing,
  makes the next sync mean something, and is also how a damaged piece is mended without growing the file.
- **The bound on a hostile gateway is by serial, not by job.** Whoever holds 64 valid ballots can make 2^64 valid batches. A cap
  on the job's bytes was the obvious answer, and is wrong: the attacker fills it and honest voters are locked out. A serial may
  be in 16 shared batches, and beyond that still comes alone, which a stranger cannot use up. Gateways fall back to single
  ballots when told (`TestReshuffledBallotsAreBoundedAndStillCount`).
- **Batches never accepted are dropped by rewriting the file**, some seconds after the job is final. Above 16 MB that is done
  only to gain a sixteenth: writing 500 MB again to drop one batch would undo the saving. A piece of an accepted batch is kept
  even if the member's signature came too late for the certificate.

## Repair

The ledger's certificates say what a member should hold, so repair needs no state and an empty folder is no special case. A
member checks at every start, once a job has ended, when a reader finds damage, and daily. For each signer that is leaving, or
away in two rounds running, one non-signer stands in; every member works out the same one from the certificate.

What it does not cover: a committee with n = t has no stand-ins. A fourth disk lost before any of three has been repaired loses
the batches that all four signed. A member that is present and silently keeps nothing is noticed by nobody until an audit, and
counts as one of the three. Below t = 4 a batch survives only t − 1 losses.
