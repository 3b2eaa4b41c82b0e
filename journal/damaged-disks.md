# Damaged disks

## The problem

Version 1 had one answer to damage: stop, and come back blank. Three things followed. We reproduced the first two on it, three runs of three.

- Nothing read old data, so damage was found by the first reader, which is a replica that has just lost its disk. Its source
  then blanked itself. Two of three were blank, and the gate waited for ever beside a sound copy (`TestOneFlippedBitAndOneNewDisk`).
- Pebble does not mark a table of the wrong size as corruption, so every start failed in the same way (`TestATruncatedTable`).
- By its code, Pebble takes a write-ahead log or manifest that is cut short for a crash's torn tail. A manifest that has lost a flush
  is worse than a rollback: later logs are replayed on top of it, and the state has a hole.

## What we chose

**Every error is damage, unless it is on a short list** (permissions, too many files, no memory, another network's folder). A list of
the errors that *are* damage was the cause of the crash loop.

**A damaged replica serves on while it is needed.** It gives up its database only when enough others are answering, have caught up, and one is
sound. Otherwise a scrub would turn one bad block into an outage whenever another replica was down, and three bad blocks into total loss.

**A lost database is not a blank one.** A small file repeats the vote and the log's end. The gate counts that replica as blank only if the best log
is behind it. The same file, with numbered writes, shows a database that is cut short or has a hole. It costs one unsynced write of 44 bytes for each fsync.

| Option for a database that is damaged | Why not |
|---|---|
| Excise the bad table, and take a snapshot over it | does nothing for the manifest, the write-ahead log or the vote, so a second way is needed anyway |
| Salvage the log's tail into the new database | needs a replica with a log and no state, all through the core. It would save a reset only when the third replica lags at that very moment |
| Reopen within the process | a goroutine that met the damage is parked and holds Pebble's locks. Running the program again in place is ten lines |

Blobs got a 12-byte header, so that their index can be made again. Without it a lost database loses every blob too.

**The manifest and write-ahead log are scrubbed by rehearsing a start**, read-only, on the live folder. We did not want a second reader of Pebble's
formats. A rehearsal can trip over a flush, so a failure counts only if it repeats with no table added or removed meanwhile.

**Damage that stops the process condemns the database, and does not give it up.** At first, damage that applying, raft or the blob index met meant a rebuild at once. If that replica alone had the
last confirmed entries, because one peer lagged and the other had lost its disk, they were lost to a reset. We thought of running on without applying, but that needs a second mode for
the leader's duties, reads and snapshots, over an application whose memory is half changed. A replica at the gate already applies nothing and serves copies. So it starts again and stays there, and
asks the gate's own question of each poll: would too many count as blank without this log? That costs one more start. A second failure gives the database up, so there is no loop.

## What the simulation found

- Two damaged replicas rebuilt at once, since one took the other's restart for health. A peer that says it is at the gate now stops counting at once.
- A replica rebuilt as soon as it *heard* the third, which had not caught up.
- A damaged replica with the best log declined every request for it, and the others waited for ever. Damage in the unapplied tail now stops it.
- One schedule in 6,000: the best log was damaged near its start, and the sound one lacked its end. A copier asked each for the whole.
  It now takes what it can from a shorter log (`TestALogIsCopiedInPartsFromTwoSources`).

## Measured

Three real processes under transfers. Each of 11 kinds of file was flipped, truncated and deleted, with the replica stopped and running, alone and with another replica's
disk wiped before the repair: 132 cases. All ended serving, with no reset, and every log held exactly the confirmed transfers.

## What remains

- If a leader loses its database with entries that nobody else has, while another disk is blank, the gate cannot tell that they were never confirmed. That takes a [reset](reset.md).
- A database that does not open or load is given up at once, needed or not. So is a condemned one whose damage a peer's copying runs into, in the unapplied log or the blob index.
- A condemned replica's log is copied only at a gate. If the others are open, lag and lack a quorum, one of them must be restarted. The condemned one's log says so.
- Tables are read through the page cache.
- Two copies of the state that are damaged in different places are not merged. Their histories are.

## When version 3 rebuilds a database

| Damaged or missing | What happens |
|---|---|
| a blob | it is fetched again. One that cannot be read is kept until then, and counts as missing, also after a restart |
| `SNAPSHOT` | the leader is asked for a savepoint. It waits twice as long after each that did not help that replica. If a peer needs the file first, one bad block is made again from `SNAPSHOT.parity`. With worse damage, and too few that can run without it, it takes a reset, which loses nothing |
| `PROMISES` | it is written again. If it cannot be read, and the database does not open either, the start fails and changes nothing |
| the database, where the replica can work without it | `damaged` is 1. It serves on, until enough others are serving and level with it, and one of them is sound. Then it rebuilds |
| the database, where it cannot | it starts again as *condemned*: `damaged` is 1, and it stays at the gate, where others can copy from it. It rebuilds once another replica is sound, and the gate would open without its log |
| the database, so that it does not open at two tries, or even a condemned one fails | it rebuilds at once. Until it has begun to copy, each start tries one that did not open again, and its snapshot is kept |

To *rebuild*, the process starts itself again, moves the database to `db.corrupt`, finds its blobs again from their headers, and copies the
rest at the gate. A lone replica has nobody to copy from: it serves on if it can, and otherwise stops.

Pebble opens without complaint on a write-ahead log or manifest that is cut short. So writes and the application's commits are numbered, and `PROMISES`, which is
synced before any peer is told of a write, repeats the last write's number, the vote and the log's end. A database with a gap, or behind that file, is damaged. The file also shows the gate what a lost database
had acknowledged. That is why three replicas recover by themselves from one lost database and one lost disk, provided that the third has all that the first had.
