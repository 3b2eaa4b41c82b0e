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
