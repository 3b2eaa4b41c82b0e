# Rolls, and a poll's defaults

**The problem.** Version 1 read a roll by position: a name, then a weight. `Name,Age` weighted people by age, a header `Email` got a vote, a
repeated address got two, and a replaced pass had weight 1. Each gave a wrong result that passed every audit, since no proof covers who was meant to vote.

**The rule: a guess may change how a name looks, never who votes or with what weight.**

| Case | Choice | Why not otherwise |
|---|---|---|
| The separator | from the first row alone | counting over all rows takes "Smith, Ann" and "1,5" in a semicolon file for commas |
| No header | refused, unless it is a bare list of addresses | `Big,10` and `Name,Age` differ only to a person |
| `1.000`, `1,000` | refused | the separator hints at the country, but Swiss files have semicolons and decimal points, and tabs say nothing. `1 000`, `1'000` and `2,00` mean one thing everywhere, and are read |
| An empty weight | refused | version 1 took 1; it may as well mean 0, or a formula that failed |
| Not UTF-8 | read as Windows-1252, and said | refusing would turn away Excel's default. A wrong code page garbles only names; an address with such a letter is refused |
| One name twice, no addresses | refused | a pasted row and two namesakes look alike, and the organiser must tell their links apart anyway |
| `a+x@` and `a@` | two voters | only some hosts take them for one mailbox |

**Doubts.** Version 2 refused what was surely wrong, and only warned of what might be. The warning came after the payment, and not at all with `--json` or `--quote`.
Now `Sheet.Doubts` finds each, for the command and the console alike, and each has an answer of its own.

| Case | Choice | Why not otherwise |
|---|---|---|
| "Shares", "Voting weight" | any unread column that is half numbers is a doubt, even beside one called weight | a list of headings is never whole, and a co-operative has shares and one vote each. The cost: members' numbers and telephones are asked about too |
| One `--force` for all doubts | no | a script would pass next year's new doubt unseen |
| Hidden rows | a doubt | a filter may pick the paid-up members, or be left over from a search |
| A second sheet | a doubt only if its first 20 rows have an address, or the heading of names or addresses | many workbooks have a sheet of notes |
| `North`, `NORTH`, `North.`, two Unicode forms | one group, in the commonest spelling | version 2 refused capitals, so `--skip-bad-rows` took those members' votes away. The first spelling may be the slip, and it is public |
| `Quebec` and `Québec`; `North-East` and `North East` | a doubt | in Vietnamese an accent makes another place |
| `1.200E+03` | read | it has every digit. `1.23E+11` has lost some, and is refused |
| A title above a lone column of names | refused, with the row of the headings | a list that was sorted with its heading looks the same |
| Normalising people's names | no | older polls' nonces and registrar keys are hashes of them |

The console of version 2 took a group's first spelling. Where that is not the commonest, a draft now has another registrar key. So a launch [also looks under the old key](bugs/review-of-the-organisers-tools.md).

Five sample rolls were saved and typed in 242 other ways. Version 2.1 read 161 like the clean file, made a stray group of four, took a line of backticks for a voter, and refused 64, four of them ordinary. Now 177 are read alike, 12 differ as they were meant to, and 53 are refused with their cause.

**Where a pass's weight is kept.** The network learns a weight only when the pass votes. Putting the roll on the ledger would publish it and
cost up to megabytes. Reading the weight from the file of passes would make organisers keep every voter's secret, which they are told to delete. A `--weight`
flag leaves the wrong default in place. So `poll create` writes a *register*, with no secrets, and `poll issue` reads it. Without it, a pass
is replaced only if the request shows that all weights are 1, or the organiser gives the row.

**Turnout** is of `roll_size`, which the registrar raises when it issues spare numbers. Numbers are given out without gaps, so that size is also the next free number.
The `Final` leaf repeats it: at first a result took it from the gateway, and the waiting client, which keeps only what is proven, showed "3 of 3" for 3 of 5.

**Defaults** are filled in by `client.Request`, and not the ledger, so the log shows what was asked. A zero minimum used to mean none, which is the wrong
thing for a forgotten field to mean; 1 now says that. The decryption window is half the poll's length, from 10 minutes to 12 hours: a week's poll should outlast a night's outage.
These two figures are judgement, and not measured.

**Left open.** A close that comes sooner than the least window still cuts the key window short. The spare numbers are votes that the organiser could cast;
the audit's `--counted` is what shows them.
