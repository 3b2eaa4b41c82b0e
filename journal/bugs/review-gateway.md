# Review of the gateway's fixes, by somebody who did not write them

**Attacked,** by reading, with stand-in replicas and with the line's model: the relay and its agreed reads, fetching, the exit after a reset, the
line's room, look-ups, heavy ballots, the window and the intake. Read only: addresses, the draws' pacer and the swamped replica.

**Found and mended.** One replica could [hide a roll, or falsify slices](one-replica-hid-a-roll.md). [A paused one](paused-replica-stalls-agreed-reads.md) stalled agreed reads.
[Every read with a proof](every-read-asked-every-replica.md) needed Q. [One "swamped"](one-replica-said-swamped.md) narrowed the window, and [one slow poll](slow-poll-keeps-the-window.md) could keep it.
[A restart](restart-forgets-used-up-numbers.md) reopened the line to an organiser. [Counted ballots](counted-ballots-turned-away.md) brought a false warning.
A gateway's documented memory adds up to 5 GiB and its unit allowed 4; that is now 6. By reading, a request that is evicted from the budget for those who wait keeps its place in line.

**Mended since.** Where one replica can fork, it could [make gateways exit](liar-stops-a-gateway.md). A fragile poll's [line could be shortened](still-polls-shorten-a-line.md), and a liar that kept a gateway's watch could [hide a poll](liar-hides-a-poll.md).

**Changed tests.**
- `TestBugOneHeader…` and `TestAReportedAddressIsOnlyACandidate`: as strict, and exact where the first compared times.
- `TestAHeavyBallot…` and `TestBugABatchKeeps…`: one more step, the question to Q, and the same outcome. The second no longer wants an exact list, but wants the batch gone.
- `TestBugAnOverWeight…`: a longer poll, and the same checks. The reset's test now demands the exit: stricter.
- `TestAStarvedGatewayHoldsBackAllItsPollsTogether`: it demanded the exemption that was the bug. It now fixes the number at the close, and still wants all 19 batches.
- The three heavy ones passed once with `HEAVY=1`. The two in `internal/node/gateway` differ from the given ones in names only; the third was not compared.

**Not tried.** No `rush-4` after the changes to the window. None of the new findings was staged on real processes. That a swamped replica keeps its watches still has no test.
`siege` has calls that close their connections now, but its ballots for false polls come far below the rate that first showed that bug.
