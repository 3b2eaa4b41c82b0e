# The audit: one layout, live or offline

**The problem.** An audit must name what is wrong, must never mistake lost data for fraud or
for success, and must get through 2.7 GB of ballots in 10 s and 1 GB of memory.

**Zip, not tar.** Both can be written as a stream. A tar must also be read as one, in an order
that nobody who unpacks and repacks it will keep. A zip is an `fs.FS`: batches are written in
whatever order they arrive, read in parallel, and an unpacked folder audits the same. Each
ballot is a file, so that anyone can tamper with one and see the audit notice.

**One examination.** The live source produces the archive's own files, in memory, so there is
one body of checks, and export is that source written to disk.

**Dropped or unavailable?** A missing file could be either. Export writes an empty
`SERIAL.ballot.unavailable` for what the network could not supply; a ballot with neither file
was dropped. Whoever handles an archive can turn a ballot into "unavailable", but not into "ok".
Live, the client compares everything with the log before the audit sees it, so a gateway cannot
frame a poll.

**The claim and the log are checked apart.** Rebuilding the record only from proven leaves
would report every change as "not in the log", and would leave the later checks untested by
any tampering. The audit examines the readable `poll.json`, and separately that the log holds
the same. The tests forge both ways: with no key, and with the ledger's and the members' real
keys.

**Measured**, once, at the standard profile, 6 of 10, 50,000 ballots in 803 batches, two
gateways, on the shared 32-core machine with the network on it too
(`go test ./audit -run Scale -v -ballots 50000`):

| | Time | CPU of the command | Peak memory |
|---|---|---|---|
| full audit, live | 3.8 s | 50 s | 753 MB |
| export | 3.1 s | 9 s | 668 MB |
| full audit of the archive | 2.5 s | 51 s | 520 MB |
| quick audit | 0.05 s | 0.1 s | not measured |

The files were probably still in the page cache. Memory follows the batches under way, at most
40 of 3.4 MB, with their copies and the collector's slack, and not the size of the poll.

**Left out.** Each page of batches comes under its own checkpoint, and the API proves a
checkpoint consistent only with the latest, which keeps moving. So the audit checks
consistency for the milestones' checkpoint alone. The batches are tied to the result anyway,
by the committed total.
