# The second verifier, for version 3

`web/verifier` is evidence only if it follows the documents and not the Go. So its version 3 was written from `docs/`, `proto/` and the recorded vectors.
The Go was read only where a document fell short, and the document was then mended.

## Where the documents fell short

| Document | What was missing or wrong | How it showed | Go that was read |
|---|---|---|---|
| cryptography-3-ballots.md | A Borda count with points was held to "version 2's limits", which have min ≤ max, though its max is 0 | two of nine ballots were refused | none |
| formats-3.md | How a request becomes a job: a motion's kind, and that costs with no cap are left out. Both change the job digest | no page said | `records/questions.go` |
| archives.md | "Admitted as version 3 has it" stood for some twenty limits, most of them on no page | the same | `records/spec_v3.go`, and the checks of limits, rolls and texts that it calls |
| api.md | It says that every public key is in hex, but a `Trouble`'s gateway was in base64. **The code was mended**, before any archive was kept that way | a forged archive with a trouble | `api/json.go` |
| archives.md | What is still checked when there are more rows than the record counts, or the request's digest is wrong; and how a row with no such cell counts | four forgeries had other names for their faults | `audit/rows.go`, and part of `audit/replay.go` |

So the request's limits, in `audit/v3/request.js`, are not an independent reading. The cryptography and the plan are: no Go of theirs was read. The rest of the audit was written before any of the Go audit was seen.

Apart from the first row, every vector held at the first run: 9 ballots, 3 committees and 17 plans. So did the 7 recorded archives.

## What the forgeries found here

Of 110 forged archives, one passed: the limit of 16 moves had been overlooked, though the document has it. Three were unreadable for the gateway's spelling.
Six had the right verdict with other names. One still has: weights that add up to over 2⁶⁴ are also `ballot altered` here, where sums do not wrap.

A trial then damaged three honest archives in 716 ways: each field of `poll.json` dropped or raised, and each file removed, emptied, halved or marked unavailable.
Nothing crashed, and the verdicts differed only for a poll with no ballots and no `key`, which this verifier had asked for needlessly.

## The shape

| Option | |
|---|---|
| A copy of the verifier for each version | Version 2 could not be disturbed, but both proof engines and most checks would be there twice |
| Tests of the version inside each check | Nineteen places, and no list of them |
| **One table of what differs, `audit/versions.js`** | Chosen. The engines take version 3's rows, planes, late statement and cubes as arguments, and keep version 2's tables |

The types of messages are read from `log/schema.js` by the compiler. A second list of fields, by hand, would have drifted.

## Left out

- Rankings are not recovered from their power sums, for which there is no vector. Ranked ballots, precincts and a lock's release are checked against their vectors, but the audit refuses such polls, as the rules do.
- Admission does not work out the longest dealing. The documents give no formula for a proof's longest Merkle paths, and at 2,048 slots a dealing is far below 8 MiB.
- A poll that was carried into edition 3 is refused, as it is by the Go.
