# An election of several contests, tried by a stranger

The commands and the voter's page were built apart. This trial ran them together, from the guide, as a union's secretary and its members.
It found no wrong result, lost vote or false confirmation. It found three faults, of which two are mended and one is not.

## What was run

A `devnet` of the standard profile: 4 replicas, 4 boxes, 2 gateways and 14 operators, on three crowded cores, and Chromium at a phone's size.
The roll had 314 generated members in five regions, one of them with 4. There were two national contests, one by transferable vote, and five regional ones, with `changes: 3`.

- The launch was killed after three contests. Two members opened their links and one was moved, and then the same command finished it.
- 173 members voted by command. Meanwhile a gateway, a box and the leader were killed, and all three were down at once. Every first vote was confirmed.
- Others voted and changed on the page, or on both. Members were added, moved, replaced and removed.
- The election was extended and closed, and the new leader was killed in the seconds before that close.

Each confirmation was written down, and a separate script counted them. All 13 totals of the picks were equal to it, and so were all 223 rankings.
`election audit` established the seven archives, and the second verifier passed each.

| Tried | What happened |
|---|---|
| An outsider's `--poll`, or a moved member's old link | Refused, by command; the old link on the page too |
| Moving one who has voted: by `replace`, by `update`, or by `remove` and `add`, even with `--different-people` | Refused |
| Moving one out of a contest that closed early | Refused |
| A move racing a vote, 26 times | The vote won 19 times and the move 7, never both |
| Two tabs cast different answers at once | On one device, one was counted and the other told so. On two, the contests were split between them, and each page said which |
| A reload just after *Cast* | Counted once |
| A link opened during the launch | The page says 2 of 3 were counted, and offers the third once it opens. The command casts nothing |
| A contest closes, or fails, under an open review or after a receipt | Page and command say that only part was counted. Too few answers are refused, so none shifts to another contest |
| The file is edited between a killed launch and its rerun | Refused unpaid |
| A BOM and CRLF, UTF-16, a roll in Windows-1252 with semicolons, other case or decomposed accents, regions `01`, `010` and `NO` | The same quote as a clean file, or the right group |
| An empty, misindented, repeated or misspelt `for` | Refused, with its line |

## Faults

1. **`vote` made a change code for each contest,** where the page makes one, and the voters' guide says that one serves them all.
   With `changes: 1`, run `vote LINK Ada Chen`, and give the first code to `vote LINK --poll 3 --change CODE Dara`. It was refused for all 24 members who tried, and the page asked for a second code.
   Mended: a run's contests share one. Contests that are cast in separate runs still have their own.
2. **A blank or misspelt region silently cost members their seat's vote.** Blank 19 of a region's 100 cells, or write `Qubec` in them.
   The quote gave that seat 81 voters and said nothing else. Now the quote and the launch name each group that no contest is for, with its size.
   It is only a warning, since a region may rightly have no seat, as in the guide's example.
3. **`vote LINK --change CODE Bram Dara` cannot change a whole ballot,** as the page can. All 51 tries were refused, and nothing was cast.
   Its hint offered `--election`, which `--change` excludes. Only the hint is mended: it takes one command for each contest.

Smaller, and not mended:

- An election file in Windows-1252 gives only `invalid trailing UTF-8 octet`, with no line or hint.
- `seats: 1` at the top of the file is refused, though the guide says that a contest takes any key that it lacks from there.
- An outsider's `vote --poll` is told to check that the pass is whole, or ask for a new one.
- `roll replace --group North --address NEW`, refused, says that the new address has voted.
- Once 7 of 20 members had been moved out of a contest, it still showed 20 voters. The guide says so, but it understates the turnout.
- The union's own export, with French headings, namesakes and shared addresses, is refused. The trial used a cleaned copy.

## Not tried

A contest that fails to get its key and is launched again, the whole ledger out across a close, locked results, weights, XLSX rolls, mail, other languages on the page,
and an outsider who sends a ballot with a client of their own making.
