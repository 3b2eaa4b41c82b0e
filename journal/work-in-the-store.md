# How a box keeps dealings and shares

From [edition 5](edition-5.md) only the boxes have a poll's dealings and shares, which are called *pieces*. A lost dealing leaves a poll with ballots under a key that nobody can open.
So a piece needs all that a ballot has: expiry, retention, scrubbing, repair, levelness, handovers, and sparing after a reset.

## Options

Only the chosen ones were built, so the verdicts are by reasoning.

| Where a piece is kept | Verdict |
|---|---|
| A blob store, as at the replicas | Each of those duties would be written a second time, and levelness would have two meanings |
| A file for each, as for version 2's batches | No sync is shared |
| **A row of the ballots' store, with a voter number from 2³¹ up** | **Chosen.** The record's format is as it was, and the index has one more table |

| In the record, a piece is | Verdict |
|---|---|
| The bare ballot, with no proof | My first guess. But a record with no proof is not whole, and after a damaged header nothing could find it |
| **The proof, after a label with its row and size** | **Chosen.** It names itself by its hash, so the search that finds ballots finds it too |

| Open polls' dealings are fetched | Verdict |
|---|---|
| With the ciphertexts, 256 rows every 250 ms | One call could bring a hundred megabytes, ahead of a sealed poll's ciphertexts |
| **One to a call, as soon as the leaf is read, 16 at a time** | **Chosen.** Whoever needs one sooner joins its fetch, and waits for no sync. The list of those that are lacking is in memory, so no leaf has a table scanned |

- **Shares and dealings have an appender each,** so neither a ballot nor a share waits behind a dealing's sync. They do share the disk.
- **A fetched dealing may not use the reserve,** which is for shares. A box with no room reads a dealing from the others each time that it needs it, and is not level meanwhile if the dealing is older than its start.
- **A box refuses a ballot with a voter number from 2³¹ up.** No poll admits one, but a registrar can sign such a pass, and its row would have escaped the poll's quota.

## A box that ran 3.1

Version 3.1 passes over `Worked` leaves. It stores how far it has read under one key, and version 4 adds to that value how many leaves are to be read again. So a value without that number was written by 3.1, even after a downgrade.
I first gave that a key of its own, which 3.1 would have left stale. The box asks Q replicas where edition 5 began, and reads from there before it is level.

Once, on processes: a network of 3.1 was upgraded but for one box, which was then started on 3.1 and read past two polls' keys. It had no piece. Upgraded, it had all four dealings when it was level, 13 s later.
The test in the repository stands in for that folder by cutting the number off.

## Tests

The store's test cuts the power before each write of two polls' work, with none and with half of the unsynced data kept. On whole networks, a poll with one dealing of two outlives every box being wiped in turn, and every seat being handed over,
with its dealer stopped. Those handovers [found a bug](bugs/new-box-never-hears-of-its-era.md). Others have a reset with loss, a rise of Q, the end of the retention, and a shard that is nearly full.

Not tested: a piece of several megabytes, or thousands of open polls.
