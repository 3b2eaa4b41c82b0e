# Elections in the console and in JavaScript

**The problem.** [An election](election-of-contests.md) could be run only by command or from Go, and the secretary who asked for it uses neither.

## What an election is, in the store

| Option | Why not |
|---|---|
| Tables of its own, with their own mail, reminders, voters and routes | A second copy of the outbox's rules, and of every role and log entry |
| A draft for each contest, and mail from the roll | Sixty drafts cannot be saved or reviewed as one version. A roll's message has no close, and a roll has no reminders |
| **One row that passes for a poll, and a row for each contest from the launch on** | Chosen |

The contests' rows are followed, saved and audited by the code that does so for any poll. The election's record is made from theirs: the stage of the one with most still to do,
and as turnout whoever has voted in any. So invitations, reminders, letters, roles and the log needed almost no code. The cost is a row whose number is another's.
Every loop that asks the network passes it over in one place, and acting on it as a poll is refused.

A reminder goes only to those who have voted in no contest. One who was counted in some was told so on the page, and "you have not voted" would be false.

## Paying once

The command's journal serves, kept in the store. But a console can also be restored from a backup, whose journal is old or absent. It would then pay for the later contests again, and
an election with two polls for one contest has no result. So the election's nonce is derived from the draft, and a console that did not itself begin the draft first asks two gateways for that election.
The test restores backups from before, and from the middle of, a launch that is killed at every write.

The roll is made at the launch, and not before the contests are written, since its groups are fixed for good.

## The certificate

Its digests are of files, so the command takes a folder and not a number. Sixty contests fit one page only in type of 5.5 points. One digest of all the digests would have been larger
print, but could not be held against `sha256sum`.

**A wrong guess:** that only complete polls need archives. A small constituency can fail for too few votes, and the folder that the console saved then lacked a contest, so `election audit` would not pass what the console had. It now saves those too.

## Which groups will be withheld

The ledger's rule goes by who votes, which nobody knows yet. Scaling each cell by the turnout would miss the cause: it is the cells that chance leaves with one or two ballots that cost whole groups their results.
So the forecast draws five turnouts at each of 50, 25 and 10%, and names the groups that three lose. It assumes that all groups are as likely to vote. Go and JavaScript make the same draws, and a test holds them to each other.

## A lock in JavaScript

Go checks each dealing's proof before it opens the lock. The module has no verifier of dealings, and the second verifier must stay apart from it, so it takes the dealings that the keepers' log names.
It sends nothing unless the whole slice opens within its bounds. What is given up: keepers who logged false dealings could learn the lock's key, which serves that one poll, when its organiser releases the result anyway.
After a reset, one signed request could make a second poll with the same lock, and such keepers could then pass off one poll's slice as the other's. [Version 4.1 checks the proofs](bugs/module-opened-a-lock-from-unproved-dealings.md).

## Times

In Chromium, with a whole network of the standard profile on the same three cores: 3 replicas, a gateway, and 3 operators in committees of 3. Each is one run of `TestASecretaryRunsAnElection`,
in which four members of each region vote. A launch is timed from its tab until every contest has its key. With committees of 21, [the command](election-of-contests.md#times) took 5, 12 and 22 s.

| Members | Contests | Import | Launch | Saving the links | From the close until all is audited |
|--:|--:|--:|--:|--:|--:|
| 120,000 | 10 | 1.5 s | 6.0 s | 4.8 s | 15.9 s |
| 12,000 | 61 | 0.4 s | 5.5 s | 0.8 s | 22.2 s |

## In the lab

`workloads/union.json` has the union's election. The checker's serials run from zero in each poll, so a contest spreads them over its own part of the roll, and the rows are mapped back. A member's contests are cast at separate times, and each has its own payer.

It was run twice on three cores. Both times all ten contests completed and passed their audits, 17 ballots were refused as ineligible, and no promise was broken. **Neither run counts,** since the lab sent 1,722 and 2,162 of some 6,590 ballots over 5 s late.
We blamed the first on tests that shared those cores, and the second showed that to be wrong: half the voters come in the first 12 s, while the same cores make keys. The workload was not changed.

## Paper was not built

Striking a member off while the election is open means a new generation whose link is held back, on every road by which a link leaves. That shuts them out of the roll's other polls too. It needs a decision before it needs code, which [was made later](paper.md).
