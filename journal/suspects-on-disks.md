# Suspects in boxes and members

These came from reading, and had no script that showed them. Each was read again.

| Suspect | Verdict |
|---|---|
| A box adopts another's folder | [Mended](bugs/box-adopts-anothers-folder.md) |
| Restarted boxes do not find a leaver's | Shown, and [mended](bugs/boxes-forget-where-a-leavers-is.md) |
| A read-only disk shuts a box | Shown, and [mended](bugs/full-disk-shuts-a-box.md) |
| A full disk refuses an epoch's 128th answer | [Mended](bugs/one-key-file-stops-a-member.md) |
| Recovery writes a misread back | No longer: `readTail` writes only bytes that have passed their checks |
| A segment that cannot be opened ends each scrub | No longer: `TestASegmentThatCannotBeOpenedIsReplaced` |
| The scrub covers only 2.9 TB a day | It is never cut short, so a larger box is read less often, but whole. The manual said "once a day", and now gives the pace |
| An unreadable `eras.json` stops a node | It cannot: `erawatch.Open` passes over any error of its storage |
| A member has room for 20,000 seats, and 50,000 polls can be open | The limit bars only news that is unproved, and not marked as missed. A proved draw always gets its seat. Not tried at that size |
| Restored keys, or a zeroed answer, let a member answer twice | **It can happen, if the ledger also forks.** No file can show that it was once newer, and a zeroed slot is exactly the older file. The ledger's one total for each poll is the defence |
| A member keeps a failed poll's secret after the ledger's time leaps | It waits for its own clock too, so that wrong clocks at the replicas cannot have a needed secret erased. Not run again |
| The hand-in of version 2's ballots sticks if a box never returns | Not tried. It holds a leaver's stake until the retention ends, and loses no ballot |

## A second reading of changed tests

The first mends of damage changed older tests. Two had become weaker, since their rig now scrubbed before they looked: one no longer showed that known damage outlasts a restart, and one that a short segment is noticed at the start. Both check that again.

The rest are as strict. Where one flipped bit became two, another test holds one bit to the stronger outcome. A damaged proof is held to leave its ciphertext. The fuzz target excuses only records that were searched for, and the mutant is the same fault in renamed code.
