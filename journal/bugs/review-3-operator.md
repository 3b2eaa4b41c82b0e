# Third review: the operator, its streams and pieces, and the cryptography

**Read.** All the Go of `node/operator`, `net/stream`, `net/pieces` and `gateway/members`, and of `crypto` but for some glue to the assembly.

**Tried.**
- 400 runs of puts, prunes, torn tails and misreads in any order. None cost a confirmed piece; 12 are kept, as `TestNoRunOfFaultsCostsAConfirmedPiece`.
- Three storms of 70 s on real processes: five operators killed or paused about every second, two of them wiped now and then, epochs of a second, and replicas and gateways killed.
  All 174 polls, each of 5 of 5, gave the right counts. No key was lost, every secret was erased, and every piece came back.
- On the standard profile, with three disks wiped: 32 of 32 with 256 counters, 17 of 32 with a weight of nearly q, and 2 of 2 with totals of nearly q. All tallied and passed the audit.
- 157,000 random requests. Each of the 63,000 that were admitted fits its proofs; the largest batch was 3.6 MB of the 8 allowed.
- The outside check with failing syncs, reads, disks, keys and power. Every fuzz target, for 6 s each.

**Found.** Nothing in the cryptography, the streams or the hand-over. Elsewhere, all mended:
- [A key file that was damaged was called secure](damaged-key-file-called-secure.md).
- [A poll's key file stayed after a failed sync](secret-left-after-a-failed-sync.md), which the outside check found.
- [A bad sector cost a whole file](bad-sector-costs-a-file.md). My first fix of that had a bug of its own.
- [A repair that was told "gone" was put off](repair-put-off-by-gone.md).
- [A wrong bit in `log-head` stopped the start](log-head-taken-for-a-later-version.md), and [a test raced](rota-test-raced-with-a-probe.md).

**Suspected, and left.**
- Past a damaged header, the scan looks for the next inside a piece. A voter who could get a sound header into a ballot would cost that one disk more pieces. I found no way to.
- A prune that fails on a full disk keeps a keeper from writing `Keep`. The leaver then asks one more.
- A lying replica can tell a spare that no share is missing, as it can drop a share. The member finds out after a quarter of the window, or a minute.

**Not tried.** A real bad sector or full disk, a true overload after the change to `OverloadedSince`, hostile streams beyond the tests that there are, the assembly, and the soundness of the proofs' parameters.
