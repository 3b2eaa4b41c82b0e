# Review: what voters, organisers and auditors are told

Each demand was tried by somebody who had not written the first fixes. **Found and mended:** [slow downloads in Go](download-seemed-to-stand-still.md) and
[in JavaScript](javascript-on-a-slow-link.md), [workbooks](workbook-still-took-too-much.md), [a lone word on the page](page-gave-a-lone-word-as-fact.md), and
[one difference between the verifiers](weight-with-no-ballot.md). [Somebody else has since tried to break these](review-2-clients.md).

## Slow links

`quorumglass devnet --gateways 8 --operators 11 --replicas 1`, with a poll of 400 ballots and the default committee. Each client had a network namespace of its own, in which a
proxy gave all its TCP connections turns on one link, 1,400 bytes at a time. There was no delay or loss. Each figure is one run on a crowded machine.

| Client | kbit/s | Before | Now |
|---|--:|---|---|
| `audit 1` | 2,000 | stopped after 368 s and 87 MB | passes, 95 s |
| `results 1` | 400 | stopped after 368 s and 17 MB | 38 s; with `--wait`, 40 s |
| `results 1` | 128 | stopped after 368 s | 196 s |
| the console: launch, links, result | 400 | | the result 39 s after the end; its archive saved and passed, 228 s |
| `vote` | 64 | 10 s | 9 s |
| `vote` | 32 | exit code 4 | 31 s |
| the module: open, make and cast | 64 | 18 s | 10 s |
| the module: open, make and cast | 32 | 51 s | 22 s |
| the module: `result` | 400 | 1 s | |
| `node audit.mjs 1 --quick` | 400 | passes, 51 s | |
| the same, with one gateway | 128 | `unavailable` | passes, 139 s |

In Chromium, with its own throttling, the page's ballot was counted in 17 s at 64 kbit/s with eight gateways, and the explorer checked a result in 138 s at 128 kbit/s:
`HEAVY=1 go test ./web/browsertest -run 'TestBugABallotNeverGets|TestTheExplorerChecks'`. The JavaScript makes no full audit over a link: it reads an archive.

## Audits

`HEAVY=1 go test ./audit -run 'TestAudit$'` gave both verifiers 1,224 archives: the written cases, and each field of the milestones and of a batch changed in turn, for four endings.
They differed on one, which is mended. New written cases have a gateway's report in a seal, members out of reach, and gateways' notes.
The module's `lacksMilestone` agrees with Go on every ending: `go test ./web/moduletest -run TestMilestones`.
With one lying replica of five, and the gateway's own fix, the outside check's ten audits all passed:
`go run ./blackbox -bin bin -replicas 5 -signers 4 -rounds 2 -load 40 -operators 14 -lying-replica -errands -faults none`.

Both pass what [the list of checks](../../docs/archives.md) does not have, and only Q replicas together could forge: the charge, the final size of the roll and its revoked count, times that break no
deadline, and the weight and batches of a poll that had no key.

## Rolls, hints and old files

- **Workbooks.** `roll check` on fifteen hostile ones peaked at 187 MiB where it refused, and at 235 MiB on the largest that it takes. The console reads them with the same code, and was not measured.
- **Hints.** Followed by hand on a real network, and each worked: an unwritable file of passes; a number replaced twice; a missing group; a voter listed twice; a register that is out of date, by
  `--register` and by `--recall`; a lost register, from a sorted roll and from the first file of passes; a poll with no roll; unclear headings; `--wait`. The hints after a lost reply are followed by the tests in `internal/cli`.
  Those of `reset`, `join` and `operator` were not tried.
- **Version 2.0's console,** on its own network, launched a poll, replaced a link, added a voter and left a draft. This version opened that file, and gave the same seven links. It replaced and added, all eight
  links voted, the revoked one was refused, and the archive passed. It launched the old draft; a restore of 2.0's backup then found that poll and paid nothing, and refused to add a voter.
- **Version 2.0's register,** after a replacement and an addition, took three more from this version. Each of the seven members had one pass that voted, and the three revoked ones were refused.

## The pages

No sentence of the voting page had changed since version 2.0. The three that now have are in all six languages. `go test ./web/browsertest` ran twice in Chromium, without `TestDemo` and the check by axe.
`TestOutages/InLineAtTheClose` failed in one, on a machine with a load of over 200: its poll closes after a fixed minute, the test took three, and the page said that the poll had closed.
It passed in the other, and once alone. The rest passed. They include the tests of a voter who asks late, of a liar's refusal, and of the headline. Lost keys, balances and writes that are sent again were seen only by their tests.
