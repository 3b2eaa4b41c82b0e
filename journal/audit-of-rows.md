# The audit of a poll of version 3

**The problem.** Q box keys can sign a false sum, and none of their signatures is in a leaf. `TestVersion3` has boxes do so: the members decrypt it, a quick audit passes, and only the full one says `wrong total`.
Batches could be checked in any order. Rows cannot: their digest is a chain, each is judged by the roll as it then stood, and the plan must be known before a ballot is added.

**The choice: two passes.** The first proves every row, keeps it without its proofs, and replays rows, roll and moves in the log's order. The second verifies and adds the ballots, 64 at a time, in any order.

| Option | Why not |
|---|---|
| Fetch and verify by bundle, as by batch | A lone ballot costs a call, and its signatures are checked alone |
| Run the rules' own state over the leaves | It needs every poll's commands, and `Held`s and beats that are in no leaf |
| Folders of 64 rows in the archive | One may span two pages, under two checkpoints |
| A folder for each page of `ListRows` | A gateway chooses the pages, so two exports could not be joined by their files' names |
| A receipt beside each ballot | Twice the files |

None of those was built. A folder for each leaf has the same name in every export.

**A gateway can leave out a row,** and that shows only at the list's end. So the client begins again at the next gateway, and an export lists twice: once to learn the rows, and once for proofs that it can check page by page.

**Measured.** `quorumglass audit` of archives at the standard profile, alternately, on four cores of a shared machine. `go test ./audit -run TestScale -archives-to-time FOLDER` makes them.

| Archive | Format 1, by version 2.1: CPU-s | Format 2, at first | Format 2 | Peak MB, in that order |
|---|---|---|---|---|
| 1,000 lone ballots | 1.02, 1.06, 1.00 | 0.90, 0.82, 0.89 | 0.72, 0.72, 0.78 | 57, 123, 115 |
| 4,096 in crowds of 64 | 2.42, 2.32, 2.23 | 2.34, 2.44, 2.33 | 2.00, 1.94, 2.15 | 206, 301, 130 |
| A million rows in tens, with no ballots | | 110 | 88 | 1,685 at first, then 1,635 |

**A wrong guess:** that checking signatures together would be gain enough. In a crowd the first build gained nothing: each row has a path in JSON, whose spelling was checked by decoding it twice more.
Now the texts are first compared without their white space, and 7 lots are under way on four cores, not 40. The two changes were timed only together.

**Memory** for ballots is fixed, but that for rows is not. Of the 1,635 MB, 647 are there in a quick audit too: that is the zip file's directory. A live audit has none, and was not measured at this size.

**Left out.** A carried poll is refused by name. It needs both recounts, joined at the frozen sum, and nothing yet makes one to test that with.
The registry is taken as the request names it, so no audit shows that just the dormant operators were left out.
