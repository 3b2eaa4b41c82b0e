# One store for the command and the console

**The problem.** The command kept a JSON register (1,152 lines), and the console numbered and replaced voters again in SQLite (805). `poll invite` copied one into the other.
Each guarded "one member, one pass" by itself, so fixes were made twice, and they had drifted: only the console shuffled numbers, or gave a poll its own key.
The register had no version, and an older program dropped its newer fields in silence.

## The logic

A `census` is the store's members beside the network's count of them. It plans every addition and replacement as an `Issuing`, which is stored, settled with the ledger, and entered.
A refusal is a `RollError`, for which the console has sentences and the command has hints.

## The files

| Option | |
|---|---|
| One store in the user's settings, for every command | The guide promises a file beside the passes, which can be taken elsewhere |
| A store for each poll, and no JSON | Least code. But scripts that copy `poll-N-register-*.json`, as the outside check looks for it, would stop |
| SQLite under the name `.json` | Breaks whoever reads the file, and misleads |
| A store for each poll, which exports the JSON | **Chosen.** Two writes of the whole roll for each `poll issue` |

The store keeps the digest of each register file that it has had. Such a file can only be behind it. Any other comes from elsewhere, or from version 2, and is imported, after saving what that would lose.

**Wrong guess:** that one export when an issuing begins would do. The enlargement is signed after that, so the file alone could not finish it on another machine. Two old tests failed. Now each save before a write exports too.

The console had an exclusive lock and a write-ahead log. But `poll issue` must work while `poll invite` runs, the log kept deleted rolls, and a copy of the running console's file had one poll of three.
A rollback journal mends all three. A lock file keeps out a second sender, and another a second issuer.

## The schema

`rolls` and `members` know no poll. `turnout` and `messages` are a poll's. A member has an id that never changes, a number and a generation. So one roll can serve several polls, and a replacement could keep the number, with no new table.
Members are written from an iterator. For ten million, the census, the export and the file of passes must stream too: today each holds the whole roll.

Format 1 is migrated in one transaction. The tests open files that 2.0 and 2.1 made, and again from a copy of the folder taken before each of SQLite's writes.

## Secrets

| Option | |
|---|---|
| Each secret in the key store | Two designs, since many Linux machines have none. A secret and its row would not commit together |
| Encrypt the whole file, below SQLite | Hides the roll too. But it needs a second file for the wrapped key, and a migration by copying |
| Seal the columns with one key | **Chosen.** That key is in the key store, or wrapped by age under a passphrase |

A backup is an age file of that key and the store, so no scratch file of one has a plain secret. Only Linux was run. The tests have a stand-in for the key store, and [a real one was tried by hand](bugs/secrets-in-plain-text.md).

## A key and an order for each roll

A random registrar would be wholly apart from the paying key, but then a lost register would lose the poll, and a kept one could vote. So it is derived, as it already was after a reset, and it shuffles the numbers.
The request's nonce says whether a poll was shuffled, so a register of any version can be made again.

Go's `Create` promised that a voter's number is their index. Shuffled openly, an old `Revoke(index)` would have revoked somebody else, so `Roll` translates.
A JavaScript caller names each number, and may look it up in the log or give it to `poll issue`. There the numbers stay as named, and `numberOf` gives the order.

## What it costs

Seconds, on five cores of a shared 32-core machine that also ran the network: three runs of each build, in turn. `poll create` had `--no-wait`.

| | Voters | 9bda0fe7 | One store | And signing on every core |
|---|--:|--:|--:|--:|
| `poll create` | 10 | 0.07–0.10 | 0.29–0.31 | 0.29–0.30 |
| | 50,000 | 3.86–4.60 | 5.58–5.75 | 2.80–2.96 |
| `poll issue --roll`, of one | 10 | 0.11–0.14 | 0.14–0.19 | 0.13–0.15 |
| | 50,000 | 0.59–0.85 | 1.05–1.14 | 1.01–1.14 |
| `poll issue --replace` | 10 | 0.10–0.15 | 0.12–0.20 | 0.13–0.15 |
| | 50,000 | 0.67–0.71 | 0.92–1.09 | 0.87–1.05 |
| the first `poll voters` | 50,000 | 1.57–1.77 | 0.95–1.09 | 1.00–1.07 |

Of each `poll create`, 0.2 s is [the wait after its report](bugs/paid-twice-after-the-report.md). With 50,000 voters it takes 6.1 s of processor time, against 4.9.
