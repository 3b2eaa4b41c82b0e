# Writing translations and pictures

**Problem.** A poll's details could hold translations and pictures, but no organiser's tool wrote them.

| How a translation is written | Outcome |
|---|---|
| A second copy of the poll, matched by position, as the format has it | Dropped. Moving an option in one copy would show French voters one name and count another |
| A map of languages in place of every text | Dropped. Every text field of four interfaces would change its type |
| Pairs of the poll's own text and another | **Chosen.** One list serves a whole election. The cost is that one text has one translation in a contest |

A file with a pair that matches nothing is refused, since that is a slip of the pen. The console warns of texts that have none. Two options that would read the same are refused everywhere.

An organiser's own wording of a message is never replaced by the standard one in a member's language: it may say something that they must read.

The result page in other languages is a second, plainer view. The English one is built of sentences with plurals and margins, which the pages' word lists cannot express.

Photographs from phones are megabytes, lie on their side, and say where they were taken. The command and the console therefore decode and encode them again, with `disintegration/imaging`. The libraries do not, so that they need no image code.
