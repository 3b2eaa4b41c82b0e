# Member numbers

**Problem.** A union's export of 12,000 members was refused: couples share an address, and namesakes have none. Comparing spellings cannot settle either.

The organiser [states](stating-not-guessing.md) the column. Finding it by its heading or by its being unique was dropped, since a column of row numbers passes both tests, and would move links between people at the next export.

| Question | Decision |
|---|---|
| A spreadsheet drops zeros, and adds `.0`, separators or an apostrophe | All are one number. Two rows that differ only so are refused as duplicates |
| It writes a long number with an exponent | Refused if digits were lost |
| The membership system renumbers everybody | A known name and address under another number is a doubt, or each would leave, join and vote again |
| Which changes end a link | Those that change who receives it or what it counts for. A new postal address or language does not |
| Other columns | Kept only when a member column is stated, so other rolls store no more than they did |
| Numbers for a roll that began without | Refused. Matching the two lists would be the guess that numbers replace |

Of 52 variants of a sample of that export, in other encodings, separators and layouts, 41 gave the same roll, 7 were refused with their cause, and 4 had other cells, which were read as typed.

Seconds of processor time for each command, in one run on shared cores. The update changed 400 members.

| Members | `roll check` | `roll create` | `roll update` | `roll proxy` | `roll voters --links` |
|---|---|---|---|---|---|
| 12,000 | 0.2 | 1.9 | 0.6 | 0.3 | 1.3 |
| 120,000 | 2.0 | 15.8 | 4.1 | 1.4 | 10.1 |

A roll of 120,000 bare addresses takes 10.7 s to make, and took 11.0 s in version 3.1. Letters take 11 ms each.
