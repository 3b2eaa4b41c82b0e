# What every signer does for a close

[Half of a replica's time](a-close-in-version-4.md) went on decoding, the rules, storing and their garbage, which no signer can shed. The aim was to halve each. **Garbage fell to a third, and the CPU by two fifths, nearly all of it in storing. The rules cost what they did, and the applying thread gained only a quarter.**

## The method

`BenchmarkAPollsLife` has one replica's state and store, with 2,000 operators and 8 gateways. It logs and applies the close of 20,000 polls of 6 of 11 at the standard profile, and then flushes the database. Its entries were recorded once and played to two builds at once, each on one core of a busy machine, built without cgo as the product is.
One build took from 1,125 to 1,677 µs a poll as the machine's load changed, so only figures in one row compare.

| For a poll's close | Before | After |
|---|--:|--:|
| All threads, µs, in two pairs | 1,125; 1,140 | 675; 676 |
| The applying thread, µs | 387; 390 | 284; 298 |
| Allocated, KB | 296 | 98 |
| Objects allocated | 636 | 520 |
| Written to the database, with raft's log, KB | 49 | 41 |

About 230 µs of the first figure were signatures. The later build also had a quicker verifier on trial, so the changes here have less than that gain: their own pairs, below, multiply to about 0.61.

| Change, in order | All threads, µs | Applying thread | Allocated, KB |
|---|--:|--:|--:|
| A command in its own encoding is read once | 1,677 → 1,457 | 481 → 441 | 296 → 278 |
| A batch's keys go in order, and its memory is reused | 1,299 → 1,184 | 440 → 429 | 276 → 213 |
| One buffer for encoding, no reflection, and no total read back | 1,140 → 1,027 | 393 → 325 | 221 → 187 |
| Eight flushes to a merge; members' keys stay unpacked; a committee is indexed once | 1,052 → 916 | 361 → 378 | 184 → 128 |
| **Those four together** | **1,162 → 795** | **407 → 337** | **296 → 132** |
| Edition 6: no record is rewritten between its key and its end | 855 → 766 | 343 → 313 | 134 → 110 |

Each row is one pair. The first is flattered by noise: decoding was only 33 µs in a profile.
New hashes now go straight into the memo that proofs use. Reading them back was 2% of four real replicas at a close, and that change was not timed.

## Merges

**My first benchmark hid the largest cost.** It ended polls in the order of their numbers, so each flush's totals lay beyond the last's, and Pebble only moved the files. Real polls end in no order. Shuffled, the stage of totals went from 332 to 518 µs, since every second flush rewrote all the totals so far.

| Flushes to a merge | Read by merges, for 0.9 GB of writes | Most files that a look-up passes, at the end |
|---|--:|--:|
| 2, Pebble's default | 3.7 GB | 3 |
| **8** | **0.8 GB** | **8** |
| 16 | 0.5 GB | 16 |
| 8, with no merges for deleted keys | 0.8 GB | 33 |
| 8, with memtables of 8 MB | 2.6 GB | 9 |

Sixteen took no less CPU than eight. The cost is that a look-up asks more filters, and a scan, such as for a voter's last row, opens more files. That was not timed. Up to seven flushes stay unmerged after a close, but merging them later is one pass, and not one for every two.
Pebble can keep large values in files of their own, which would end these rewrites. That needs a later format of its files, and the scrub, the snapshots and the syncing of tables would all have to learn of them. It was not tried.

## Edition 6

A poll's record was written whole at its close, its seal, its total and its end. Now, from its key on, the table of jobs has only the request, the draw, the dealings and the key's digest. All else joins the turnout, which was already apart. The stage of seals fell from 92 to 52 µs, and from 5.8 to 1 KB. A ballot's write is longer by the stage, the deadline, the leaves and any moves.

Why no two replicas can store different bytes:

- **Where a record is cut follows from the record alone:** it is boxed, open, has a key, and its own `edition` is 6 or more. That field is set at the request and never changes. So a poll that is open as edition 6 begins is stored in the old way to its end, and nothing is migrated.
- **The lasting part is written in the group that has the last dealing,** since only such a group hands over a key. Its six fields never change afterwards, so it does not matter what else the group has. If the poll ends in that same group, the whole record is written, as it would have been later.
- **The other part is written at every change,** from the whole record.
- Nothing is remembered between groups, so a restart or a snapshot changes nothing.
- A reader between two commits may get a lasting part from before the key, with a later other part. It then takes only the turnout, the revision and the roll from that, as before.

The test of groupings and restarts plays one poll of each edition across the change. Seven scripts of editions 2 to 5, recorded by 9eb29e66, gave the same keys and values in this build. So did edition 5's opening of 1,500 polls, 10,000 bundles and close of 20,000, against the build from before these changes, up to the change for edition 6.

Not built: **operators' counters apart from their records** would save bytes but no keys, and a key's cost is mostly finding its place. **No index of shares' hashes** would save six small keys of 42, but auditors and members of older versions ask by hash alone.

## A replica that comes back

In [`federation`](federation.md) the killed leader needed 39 s to catch up. The gate asked for 1 MiB of log, waited for it and for a sync, and asked again, and it applies nothing until it has all. At 80 ms that is about 550 polls a second, which is less than the others were ending.

A chunk now doubles while it comes within half a second, up to 7 MiB, which is what fits a frame. On a slow link it stays at one. Of three replicas with 80 ms between them, one that had missed 150 MB served after **4.4 s, against 16.6**, in one run of each.
Several chunks in flight would gain more. But the gate would then have to deal with lost and reordered ones, and it is what the ledger's safety rests on.

A restart also reads and parses the key of every open poll, which the rules never use again. Without that (57f72826), 20,000 polls loaded in 1.4 to 1.8 s, against 2.5 to 3.0, and held 309 MB, against 696. The later build of the first table had that change.
**It was taken back,** since a start would no longer find that a key is missing. The memory is no loss: keys have no pointers, and the heap may grow by as much as is live, so without them the collector runs more often.

## Rows

`BenchmarkBundles` has bundles of 32 rows, each of another poll, which is the worst case. One took 616 µs before and 548 after, of which the applying thread had 340 and 315. So 50,000 such rows a second hold that thread for half of its time.
Two fifths of that is finding the places of a row's three keys in the memtable. **I expected keys in order to halve it,** but Pebble starts again from the top unless two keys are neighbours, so they gain only in the processor's cache. Fewer keys would need other indexes of the history.

## What gained nothing, and what is left

- **Huge pages for the whole heap:** 555 → 586 µs a bundle, and 1,183 → 1,084 µs a poll, one after the other. That is the noise, as [before](cheaper-keys.md).
- **Encoding records on all processors** is gone. It had gained less than the noise, and it needed memory for each record.
- **Looks at waiting polls** take 3 µs each, mostly in missing the cache, and 20 µs a poll when 20,000 are sealed 2,000 at a time. A look cannot stop early, since the number that it leaves waiting is part of the state.
- **The rules** are still about 110 µs a poll, with no piece over 20: the digest of each share's statement, copies of 17 operators' records, and the maps.
- **The applying thread** could hand storing to a second one, for about half of its time. That saves no CPU, and at 290 µs the thread allows 3,400 polls a second, which is twice the aim.
- With over 4,096 operators their keys no longer all stay unpacked, and unpacking one to keep it costs more than using it once. That was not measured.
