# Review of dealings and shares at the boxes

A model that wrote none of it tried to lose a dealing or a share, to get a wrong sum, and to have an honest member named. It read the code first.
It lost no piece and got no wrong sum. It had honest members named in three ways, and each bug was found by reading; no random run showed one.

## Reproduced

| Bug | |
|---|---|
| [One member could keep the others' work out, and have them named](bugs/refused-work-holds-the-last-turn.md) | Mended |
| [A box that was handed over during an upload crashed](bugs/leaver-dies-of-a-late-upload.md) | Mended |
| [A locked poll of the largest size got no key, and all its members were named](bugs/largest-locked-dealing-does-not-fit.md) | Mended |
| [A handover took a box of version 3.1 for level, though it had no dealings](bugs/old-box-is-level-without-work.md) | Mended |
| [A lying box beside a dead one has live members named](bugs/lying-box-shows-false-service.md) | Open |

All three namings have one root. Words for no piece show that a shard serves, and only a *slow* try makes a box behind. So whatever makes every try
fail at once is held against the members. Look there first for the next such bug.

The carrier's own tests also failed 4 runs of 28 under the race detector. They read a counter without its lock, and the detector [crashes on simulated time](ci.md#the-race-detector-on-simulated-time).
They now take the lock, and with `-short` use one processor. No assertion changed, and 65 runs then passed.

## Played, and found sound

These were real nodes on simulated time, at 2 of 3 and the toy profile, with the boxes apart, unless a row says otherwise. None is kept as a test: they take too long for CI.

| What | Outcome |
|---|---|
| 60 seeds of twelve overlapping polls, a third of them locked, each with a changed vote. 952 faults in all: power cuts of one box or all that tear unsynced writes, wipes, pauses, hung disks, failed syncs, restarts of replicas and members, and boxes cut from the ledger or each other | All 715 polls that were sold completed, with the right counts and a full audit. Each of 2,860 pieces was on the synced disk of every holder that its leaf names |
| 8 more seeds, with two handovers amid the faults. In half of them the leavers died at once | 96 of 96 polls completed, and passed the audit again with another box off |
| 20 more seeds, with the store's memory cut to 4 entries, a filter of 2 words and 4 KiB of ciphertexts, so that all of them turn over constantly | 240 of 240, with all 960 pieces. The store's own tests passed at those sizes too |
| Real processes, three seeds of 30 polls: boxes killed one at a time, the whole shard killed as a poll began to deal and as one began to decrypt, one box rolled back by 20 s, and one wiped | The lab's checker passed all three |
| 2,500 polls, at 2 of 3 members. A second before their common close every box restarted, one of them wiped | All completed and were right, the last 2.1 s after the close. Computing takes no simulated time, so that says nothing of processors |
| Every box wiped after the key, and a ballot cast afterwards | The poll failed as `LedgerUnavailable`, and named nobody |
| An operator, and a gateway, that slept through three handovers and knew only the last leaver | Each was ready after a second, in one run each |
| The largest poll that is admitted, locked and wide, with dealings of 8 MB, at the standard profile | Once mended, it completed |

## Read, and found sound

- **The store's memory.** Every change of an entry goes through one function, under one lock, and a store whose write fails is opened anew. The filter only says that an entry of a later poll is absent, and forgets those polls when it is cleared. A ciphertext in memory is kept under its whole row, which binds it, and only for a first ballot.
- **Expiry.** A word's piece is kept until 10 s after the word's time, and the rules take no word of that age. A box deletes only once it has read a later leaf, and the horizon of dropped history is never beyond the request of a poll that is kept.
- **A remembered proof** is of one seat, and covers a share only if its whole `GiveShare` is the same. The statement is worked out anew, a poll has one total, and a holder lasts one era. A late share is checked like any other.
- **The index from hash to poll** has an entry for each seat, so the same bytes elsewhere neither add nor drop a reference.
- **`AnswerSecured`** refuses another total from memory, and syncs its answer before a share leaves. A file that was cut short or zeroed meanwhile still shows that answer at a restart, or is condemned.
- **Early shares** are of the log's total, less its withheld groups. More than t may be seen, but a lock's pad is no share, so they open no locked poll. SECURITY.md already treats a failed poll with a total as disclosed. An observer's head start only fills the check that the final record must pass.

## Suspected, and not reproduced

- A lasting dealing's words are gathered before it is sent to a replica. If that takes over 10 s they have always lapsed, and the poll gets no key. Nobody would be named.
- A lying carrier that has two old dealings of one member can send one again just as its place lapses, and keep a third out until their writes expire.
- If every box has lost a poll's dealings and no member has opened its slices, no share comes, no box finds that it lacks anything, and the members would be named.
- If replicas refuse a lasting piece at once while their log goes on, its members would be named. We found no fault that makes them do so.

A full box in a handover was only read. Thin links between boxes and replicas were not tried.
