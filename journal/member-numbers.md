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

Of 52 variants of a sample of that export, in other encodings, separators and layouts, 37 gave the same roll, 11 were refused with their cause, and none was misread.
