# Leads on input and the clients

**Found by.** Independent tests of plain use, the clients and the limits, and a reading of this journal. Each was seen once, or only by reading.

## Mended

| What happened | Cause | Fix | Test |
|---|---|---|---|
| `'m4@example.org'`, or a full-width letter, got a second pass | Repeats went by the stored key | Within a file they go by a looser one | `TestOneMailboxInTwoSpellingsIsARepeat` |
| `roll: members.csv` in `sub/agm.yaml` took the working folder's file | Paths in the file are read like flags | It is refused if both exist. To read the other would change what old commands do | `readings.txtar` |
| An option with no text was launched | Nothing checked that | Refused, unless it is the only one | `readings.txtar` |
| A link with a full stop or `?utm_source=x` after it was incomplete | All after `#` was the pass | The command and the page stop at the pass's end | `TestALinkIsReadWithoutWhatFollowsIt`, and the browser's `voteTwice` |
| After the retention, `receipt get` was told to ask for the receipt | With changes, the last turn came from records that expire | It then asks for each turn, from the latest | `TestTheLastReceiptOutlastsTheRetention` |
| `1,234.5` was refused, and so could be skipped | No separator of thousands was read | It has one reading, and is read | `TestThreeDecimalsAreReadOnlyWhereNothingSuggestsThousands` |
| The module published a description of `null` as "null" | Only a missing one was none | Both are | `TestWeightsAndUnsettledChanges` |
| The page checked an abstention in 1 µs, and one pick of 2,048 in 270 | It left early | It takes every step | None; timed once |
| `--quote --json` did not say that a roll's letters were a guess | The note was only in the text | It is one of the terms | None |

## Not changed

| Lead | Why |
|---|---|
| A ballot that never arrived makes the same answer in the next motion `TooLate` | That is the true verdict on the call that is repeated. Nothing is called counted, and the next call votes |
| The mail merge writes `'+tag@example.org` | Without the quote, a spreadsheet runs it as a formula |
| A BLT file with lines after its title is refused | They may be ballots. The refusal has the line |
| A question of 200,000 options seemed to hang | `poll preview` refuses it in 0.9 s |
| A poll's own roll gets no spares at 1,048,576, and is refused above that | That is the limit, and a standing roll holds more |
| A ballot that version 2 saved is sent, and the command exits with 3 | Nothing can show that it has the answers given now. The message says so |
| A cloned machine draws one seed twice | It must be cloned with its memory, by a host that does not tell the kernel. Mixing the answers into the seed would help, and needs a review of the cryptography |

## Rolls as people save them

Five rolls were saved or typed in 235 other ways. None was misread, and each refusal named its cause. Of the ordinary forms, `1,234.5` is now read.
`1.25E+00` may have lost digits, and several columns with no headings could be anything, so those stay refused.
