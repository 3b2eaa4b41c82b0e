# A second verifier, from the documents alone

**The problem.** One program checked every poll, and it shared its cryptography with the nodes that it checked. A mistake in the shared code
would pass both. And nobody knew whether docs/ was enough to write another, which is what "anyone can audit" has to mean.

**How it was done.** The author of [web/verifier](../web/verifier) read docs/, README.md, the .proto files, the vectors, the rules' scenarios, and what the built command
printed. They opened none of the product's Go, nor web/module, which is a port of it. Only once real archives passed did they read the tests of `audit` and of the
pages, to reuse the forgeries. This is independence of code and of reading. It is not an outside audit: the author was one of this project's.

## What the documents got right

All the cryptography verified on the first run: six ballot vectors, then a real dealing, anchor and anchored share, with no experiment needed. So did the request's
digest, the checkpoints, the writes, the beacon, the draw, releases, lapses and the fee, on twelve real archives of both profiles.

## The questions that they left

Each is a fault in the documents, and is mended. Most of the answers became [docs/archives.md](../docs/archives.md).

Guessed, and confirmed by a vector or a real archive:

| Question | Answer | Now in |
|---|---|---|
| Which are the "first G bits" of a hash? Are the columns one draw? | from the top of byte 0; one | cryptography.md |
| Is a missing right child sent as a sibling? | no | cryptography.md |
| Do a dealing's C1 and C3 equations alternate? | all the C1s come first | cryptography.md |
| Are v2's and v3's digits in planes together? | apart | cryptography.md |
| Does a share bind the total and the slice, or their digests? | the whole of each | cryptography.md |
| How is text absorbed? | as UTF-8 | cryptography.md |
| Is a slice hashed with its zero C2? | as the dealing has it | formats.md |
| What is the write "made from the leaf", and whose? | `GiveShare`, `Publish` | formats.md |
| Is a member that earns nothing in the payment? | no, as the scenarios show | jobs.md |
| How do I test a dealing or a share against the vectors? | you cannot: the operator keys are not there. Use an archive | cryptography.md |

Settled by reading archives, and by doctoring them for the command:

| Question | Answer |
|---|---|
| Which message is each file, and in what encoding? | JSON, but the registry is binary |
| Which fields of `Job` does `poll.json` have? | the milestones, and three copies of their parts |
| Where are the summed slices? Are skipped ballots there? | add up the dealings; yes |
| Is a missing file a fault, or `unavailable`? A stray one? | it depends on the file |
| What is the check *seal*, which the command prints and the table lacked? | added to auditors.md |
| Is a cancellation "only the ledger's word"? | no, it is signed. That sentence was stale, as were 55 KB a ballot and api.md's layout of the counts |

Shown by the forgeries, and mended in the documents before the code. **On its first run the verifier passed none of the forgeries that Go refuses.** But of 108 archives it refused
three that Go passes, and on some thirty it gave other names or another kind of refusal.

| Question | I had guessed | Answer |
|---|---|---|
| What is the finding for a forged write? The table had none, nor `forked log` | `not signed` | `not signed by its author` |
| Does *authors* read `poll.json` or the leaves? | the file | the leaves |
| Is a surplus write in a leaf a fault? | yes: these were the three | no |
| A logged batch beyond the record's count? | `ballot added` | `ballot dropped` |
| One member's share twice? | `broken rule` | `wrong result` |
| A false `after_close`? A false weight or group? | `wrong seal`; `broken rule` | `broken rule`; `ballot altered` |
| A request that does not match its digest? | `not in the log` | `wrong committee` |
| An entry that misdescribes its ballot? | `wrong certificate` | `invalid ballot` |
| A revocation that the registrar did not sign? | a forged write | `ballot dropped` |
| A false receipt? | a finding | an error |
| Must milestones' times rise? | yes | no document says so, and I dropped it |
| Whose count of signatures divides the fee? | the record's | the batches' |

Still open: what makes a poll `unserved` in the command's `shut_out`. sealing.md says "throughout the last minute", yet a poll of 25 seconds is not. The verifier does not report it.

## What it found in the Go

I wrote 27 more forgeries, one for each rule that I had taken from the documents and that no test tried. **Go's audit passed seven**: a draw, key or share outside its time (four), a
batch's false `total_weight`, a complete poll that names an absent member, and a `DecryptionTimeout` that names too few to have caused it. Each takes Q replicas, and none
changes a count. I could not mend them without reading the Go, and would not weaken the JavaScript to match. Somebody else has since added those checks to the Go, and the two now refuse the same archives.

## Choices

- **Statements are written forwards.** The documents describe transposes, and those are where a sign goes wrong. `crypto/statement.js` takes each equation as the document writes it,
  and gets Aᵀr by running it backwards. That costs an array for each step, and I think it is why the first run passed.
- **Doubles, with Dekker's product**, and not BigInt, for the field. I built only that, and test it against BigInt.
- **A gateway's lie is not a finding.** `quickCheck` moves on to the next gateway, and lists the lie under `falseAnswers`. The explorer has one gateway, which also drew the figures, so it refuses on either.
- **The forgeries run in one Node process**, since starting one for each would take minutes.
- **The verifier is in the explorer's bundle**, which grows from 92 to 242 KB, or 95 KB compressed. It is not run until the button is pressed. The voting page is unchanged.

Measured on one core of a crowded machine (load 200), at the standard profile and 6 of 11:

| | JavaScript | Go |
|---|--:|--:|
| one ballot, median of 100 | 18 ms | |
| a full audit of 100 ballots, median of 3 | 5.5 s | 0.11 s |
| a quick audit, once | 2.4 s | |

So 50,000 ballots would take about a quarter of an hour. Nothing above 100 has been run.
