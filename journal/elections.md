# Elections: contests, and the formats around them

A union's secretary tried nine regional seats as optional questions of one poll. Outsiders could answer them, and the loser was elected. Nine more polls would have meant a second link for everybody.
The same trial wanted two languages, pictures, skipped questions and paper. Only the contest and the base needed a rule. [The formats](../docs/formats-3.md#contests) have what was built. The choices below were made by reasoning, unless they give a figure.

## A contest

`Electorate` lists the groups that a pass must be in. A row's cell shows that to the ledger and both audits. One check in `ballot.Poll` gives the same refusal to the voter's own program, gateways and boxes.
A new `Reason` was rejected, since every caller already ends on `Ineligible`; its message names the cause.

Nobody but the registrar knows how many members a group has, so the size is their word. `max_voters` is that and some spare, so booking, price and the default minimum follow.
A later size is a write of its own. In `ChangeRoll` it would have made 3.1 fault the ordinary polls of the same roll.

| Question | Chosen | Why not the other |
|---|---|---|
| May the size fall? | No. It counts all who were ever in the contest, as a roll's turnout does | The registrar could lower it to the turnout, and close early |
| When has everybody voted? | At that many ballots, if the size is of the roll's present revision | A newcomer's ballot would stand in for one who has yet to vote, if the console was killed between its two writes |
| Does that also seal it at once, with no warning? | No. Only every number of the whole roll does | A size that was too low would shut voters out silently |
| How does an audit see later sizes? | The seal's leaf has the last write | As milestones they would need a bound, and lengthen every proof |

So an audit holds an early close exactly to the last size if that came first, and otherwise only to the request's. The audit of the whole log follows each size.
A roll still has 64 groups in all its breakdowns, so 60 constituencies leave four. That bound is in the cryptography's admission, and was left alone.

## A base

`Question.base` has the weight that a majority is of. It is not in `Majority`, whose absence means "over half". If the counted ballots weigh more, as when members come late, their weight is used, so that a low figure cannot carry a motion.

## An election

A voter must find their few contests among 60, in order, and know that none is hidden.

| Option | Verdict |
|---|---|
| A record on the ledger | A rule, state and a new proof, for what no rule needs |
| The last poll lists the others' numbers | Nothing would tell a voter who saw only the earlier ones that more were to come, and a failed contest could not be requested again |
| A field of the request, which the agenda repeats | It needs the edition and upgraded gateways, and the list must still be somewhere |
| **The same list in each poll's details, by title** | **Chosen.** Agendas and lists have titles already. For 62 contests it takes under 2 KB |

It costs a voter two more round trips, for one poll's record and its details. Titles must differ. If a contest is requested again, readers should take the earliest that has not failed.

## Languages, skips and pictures

All are in the details, which the request's digest covers. A translation is laid over the poll's own texts, so candidates' names need not be repeated, and the result is held to any poll's limits.
Only the Go audit adds up a translation's texts against the 32 KiB in all. A skipped question is an optional one that the page hides: a proof would need a new kind of ballot, and a voter who ignores the condition only answers a question that was not meant for them.
Pictures are PNG or JPEG, known by their first bytes. SVG can hold scripts and fetch from third parties. Decoding them was rejected, since the two audits' decoders would differ.

## Paper

| Option | Verdict |
|---|---|
| A write that strikes a voter off in several polls | It alone would leave their link good for the roll's other polls. But it needs a set in each job, proofs of fates, and more files in archives |
| Totals in the log | The log would seem to vouch for them |
| **A signed file, held against the sealed rows** | **Chosen.** It proves that nobody counts both ways, and is the same whenever the paper came |

The tools [came later](paper.md), and strike off only after the close. To strike somebody off while the election is open, raise their generation with `unless_voted_in`, and hold the new link back until its end. Until then they cannot vote online in the roll's other polls either.
The registrar could sign two different returns, so a certificate should name the file. Only picks and motions take paper: other kinds' counters could be added, but not counted by hand.
Both audits gave the same verdicts on 13 returns and 15 false details, and on 8 histories of a contest.
