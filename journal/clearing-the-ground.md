# Clearing the ground for version 4

In version 3.1, five types had over 170 methods each, and four packages of 7,000 to 13,000 lines took most changes, so people who worked side by side met in the same files.
We split `cli`, `organiser`, `net/client` and `node/ledger` by concern, and deleted what served only running nodes of 3.0 and older.

| Methods of a type | 71e4a018 | 659fd4ba |
|---|--:|--:|
| `net/client.Client` | 226 | 119 |
| `protocol/rules.State` | 212 | 232 |
| `node/ledger/replica/core.Node` | 207 | 213 |
| `organiser.Desk` | 182 | 149 |
| `node/ledger.node` | 172 | 133 |
| `lab/liar.town` | 108 | 108 |
| `net/client/organising.Client` |  | 69 |
| `net/client/voting.Client` |  | 36 |

| Lines of one package | 71e4a018 | 659fd4ba |
|---|--:|--:|
| `cli` | 12,735 | 1,104 |
| `cli/pollcmd` |  | 5,292 |
| `organiser` | 10,732 | 6,110 |
| `net/client` | 7,836 | 3,878 |
| `node/ledger` | 7,071 | 4,913 |
| `protocol/rules` | 6,144 | 6,527 |

| Lines of an area | 71e4a018 | 659fd4ba |
|---|--:|--:|
| `cli`, with `resultview` and `display` | 14,331 | 15,295 |
| `organiser` | 16,245 | 17,981 |
| `net` | 17,035 | 18,456 |
| `node/ledger` | 27,544 | 27,895 |
| `node/gateway` | 8,138 | 8,790 |
| `node/box` | 5,603 | 5,603 |
| `node/operator` | 5,135 | 5,126 |
| `protocol` | 15,017 | 15,913 |
| `crypto` | 12,661 | 12,661 |
| `web` | 27,954 | 28,830 |
| `audit` and `client` | 5,944 | 6,004 |
| `lab` and `blackbox` | 37,626 | 38,856 |
| the rest | 4,046 | 4,049 |
| **All source** | 197,279 | 205,459 |
| Tests | 109,504 | 116,333 |

The splits made packages smaller, and not the source: that grew by 4%. The same commits added edition 5, the witnesses, the lab's crowds and many mends, and these counts cannot tell those from the moves.
The two cores, `rules.State` and `core.Node`, were not split, and grew. `organiser.Desk` and `ledger.node` are still large.

## At the end of version 4

The first column is version 3.1, the second the day of the splits, and the third d7149688, with both redesigns, elections, teams and founding.

| | 71e4a018 | 659fd4ba | d7149688 |
|---|--:|--:|--:|
| Methods of `net/client.Client` | 226 | 119 | 123 |
| `protocol/rules.State` | 212 | 232 | 244 |
| `node/ledger/replica/core.Node` | 207 | 213 | 213 |
| `organiser.Desk` | 182 | 149 | **245** |
| `node/ledger.node` | 172 | 133 | 153 |
| Lines of package `cli`, and then its largest part | 12,735 | 5,292 | 6,478 |
| `organiser` | 10,732 | 6,110 | 9,371 |
| `net/client` | 7,836 | 3,878 | 3,966 |
| `node/ledger` | 7,071 | 4,913 | 5,409 |
| All source | 197,279 | 205,459 | 240,851 |
| Tests | 109,504 | 116,333 | 132,975 |

**`organiser.Desk` is now the largest type.** Elections, proxies, attendance and paper each put their rules in a package of their own, but their entry points on the desk. It should be split by those concerns next.

## What was looked for afterwards

- **Dead code.** `go run golang.org/x/tools/cmd/deadcode@latest -test ./...` names the examples, the public `client.LoadKey`, and `intake.RowOfPiece`. The last stays, since it is a format of [edition 5](edition-5.md) whose users are not yet built.
- **Code that was written twice.** The 70 longest matches of six lines or more, outside generated code, were mostly imports, fields and the opening lines of commands. We read the longest that were code, and none was logic worth sharing.
- **Code for old nodes.** A search of the comments that name 2.x and 3.0 found code that opens stored data, the refusal of a 3.0 replica, and the notice's header, which 3.1's gateways read.
  Three flags of version 2 and a third part of `--gateway` are still taken and ignored. They stay, since a node does not start on a stored setting that it does not know.

[The changed tests](changed-tests.md#from-version-31-to-version-4) had a second reader.

## The commands

Lines include comments and blank ones. Generated code is left out. Set `rev` to a commit, in bash:

```bash
source=("*.go" ":!*_test.go" ":!*.pb.go" ":!api" ":!*/testdata/*")

# Methods by type.
git grep -oE '^func \((\w+ )?\*?\w+' $rev -- "${source[@]}" |
  sed -E 's|^[^:]*:(.*)/[^/]*:func .*[ *(](\w+)$|\1.\2|' | sort | uniq -c | sort -rn | head -n 20

# Lines by package.
git grep -c '' $rev -- "${source[@]}" |
  awk -F: '{sub("/[^/]*$", "", $2); n[$2] += $3} END {for (p in n) print n[p], p}' | sort -rn | head -n 20

# Lines by area.
git grep -c '' $rev -- '*.go' '*.js' ':!*.pb.go' ':!api' ':!web/built' ':!*/testdata/*' |
  awk -F: '{split($2, p, "/"); a = p[1] == "internal" ? p[2] : p[1]; if (a == "node") a = a "/" p[3]
    if ($2 ~ /_test\.go|test\//) a = "tests"; n[a] += $3} END {for (a in n) print a, n[a]}' | sort
```
