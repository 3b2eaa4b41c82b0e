# A newcomer to version 3

The manual had just been cut by a third. Does it still get a stranger going, do version 2's programs and data survive, and has anything that a user waits for become slower?
A model that had written none of the product tried c0cb4b26 on real processes, against 2.1 (9bda0fe7).

The data survived. The changelog lacked several breaks. `audit` and `export` kept their speed, and **`poll create` and the voting page did not.**

## Installing

`go install ./cmd/quorumglass` and `make release PLATFORMS=linux/amd64` each gave a program that names version 3.0 and its commit. Each ran the demo in an empty folder, and the README's commands worked against the second.
The README did not say how to install. A release's file must be renamed `quorumglass` for the demo's `export` lines to find it. Both are now said.

Fourteen wrong inputs, such as a cut archive, a zip file for a roll and another network's pass, each got an error that says what is wrong.

## Version 2's programs

The `sh` blocks of 2.1's guides for organisers, auditors and the API ran unchanged on new devnets, and so did its Go example and both JavaScript examples.
Only `poll create agm.yaml` failed, and what depends on it. Its three weights would show votes, and the changelog gives the flag.

That proved little, since the blocks read few fields. So 74 commands with `--json` and 13 calls ran on each version, and their exit codes, statuses, fields and types were compared. So were all flags, and the declarations of the Go packages.
`client` and `audit` have lost none, and `api` has lost only what nodes said to each other.

| Difference | In the changelog? |
|---|---|
| A second `vote` with other answers exits with 3, not 0 | only among the fixes |
| Groups have no `winners`; a number has no variance; CSV has more columns; four flags of nodes are gone or idle | yes |
| `signers` is empty in `results --json` and `audit --json` | only for the module |
| `ListBatches` answers `{}` for a poll with ballots; `GetBallots` finds no batch; `GetFates` has no `serials`; a record has no `turnout.batches` or `sealed.holds` | **no** |
| A gateway has no `address` in `settings show --json` | no |
| An archive's ballots are in `bundles/` | no |
| 2.1's command and second verifier cannot read a new archive, nor its command a new receipt or genesis | no: it spoke only of voting and creating |
| `poll issue --replace` still takes a spare number in a carried poll | it said the opposite |

All are there now. Most follow from ballots going to boxes. Exit code 130 had dropped out of the manual, and is now in `--help`.
Mail, the console and the console's old files were not tried.

## An upgrade by hand

Version 2.1 ran three replicas, two gateways and twelve operators. It left finished polls of 4 and 2,000 ballots, an archive, and an open weighted poll with five ballots, a replaced pass and unused ones. The runbook's steps were followed, without systemd and without the minute's wait.

- Until the operators were upgraded, the finished poll audited as `unavailable`, as the manual says. Their 132 batches were handed in by the next look, 20 s after their restart.
- The open poll took four more ballots: from an unused pass, a replacement of each version, and a late arrival. Used and revoked passes were refused. Its result, 7 to 11, was right.
- The command passed all three polls live. Both verifiers passed the old archive, and new ones of the small and the carried poll, with receipts from before and after. All 13 receipts checked, and an old checkpoint was of one history with a new receipt.
- 2.1's `vote` calls the upgraded gateway's answer false, and exits with 6. That is alarming and cannot be changed, so the changelog warns of it.
- One error [named a file wrongly](bugs/refusals-reworded-file-names.md), which is mended.

## Speed

Each version had its own devnet of twelve operators, with committees of 6 of 11. The commands and all nodes shared three cores of a crowded 32-core virtual machine. Old and new ran in turn.
The figures are wall seconds, with the command's own CPU seconds in brackets. The nodes' CPU is not counted.

| | 2.1 | 3.0 |
|---|---|---|
| `audit`, 4 ballots | 0.18 (0.18), 0.19 (0.19), 0.16 (0.17) | 0.17 (0.15), 0.18 (0.17), 0.16 (0.15) |
| `audit`, 2,000 | 0.88 (1.13), 0.92 (1.19), 0.89 (1.16) | 0.82 (0.97), 0.67 (0.85), 0.68 (0.81) |
| `audit --quick`, 2,000 | 0.08 (0.08), 0.09 (0.09), 0.09 (0.08) | 0.09 (0.07), 0.06 (0.06), 0.06 (0.07) |
| `audit` of an archive, 4 | 0.11 (0.15), 0.12 (0.14), 0.13 (0.15) | 0.09 (0.11), 0.09 (0.13), 0.08 (0.12) |
| `audit` of an archive, 2,000 | 0.68 (1.34), 0.63 (1.24), 0.66 (1.34) | 0.54 (1.08), 0.55 (1.10), 0.55 (1.03) |
| `export`, 4 | 0.11 (0.09), 0.11 (0.07), 0.11 (0.09) | 0.12 (0.08), 0.12 (0.10), 0.12 (0.10) |
| `export`, 2,000 | 0.74 (0.50), 0.84 (0.56), 0.76 (0.50) | 0.73 (0.52), 0.78 (0.56), 0.68 (0.48) |
| `poll create`, a roll of 20 | 0.35 (0.07), 0.29 (0.06), 0.25 (0.05) | **0.59 (0.11), 0.55 (0.10), 0.44 (0.08)** |
| `poll create`, a roll of 50,000 | 4.04 (4.16), 4.14 (4.52), 3.49 (3.72) | 3.43 (**5.64**), 3.13 (**5.03**), 3.65 (**5.92**) |

The small export is 10 ms slower. Every command but the last takes 18 to 33 MB more memory.

**A small `poll create`** waits 200 ms after its report, so that [a kill cannot make it pay twice](bugs/paid-twice-after-the-report.md). That is most of the difference, and it stays. With `--reference` there is no such wait.

**A large one** takes a third more CPU, and ends sooner only because it signs on every core. On one core it should be slower, which was not measured. In `perf`, making the passes is 65%, and writing and reading the register, now in SQLite, about 20%.

**The page** was timed with `go test ./web/browsertest -run '^$' -bench LinkToForm/slow4G -benchtime 1x`, in turn.

| From the link to the form | 2.1 | 3.0 |
|---|---|---|
| Bytes | 87,200 | **113,700** |
| Requests; in a row | 5; 3 | 5; 3 |
| Seconds on Slow 4G | 2.83, 2.96, 3.12 | **3.16, 3.18, 3.42** |
| The same, with demos and audits on those cores | 4.48, 5.23, 5.02 | 3.86, 4.12, 6.46 |

`vote.js` has grown from 35 to 59 KB packed, which is nearly all of the difference in bytes. Loading part of it only when a poll needs it could win some back, but adds a round trip for those polls, and a request that can fail after the form is shown. That is no small change, and was not tried.
