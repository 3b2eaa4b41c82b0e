# Version 3.0's bugs, played against version 4

**The question.** Independent tests of version 3.0 left 146 scripts, each of which showed one bug on the real programs. They are not in this repository. On version 3.1, 144 held. Version 4's first changes refuse more, and move much code. Did an old bug come back, or did a script that follows the old guides stop for no good reason?

A model that wrote none of the changes played them, nine or ten at a time, on four cores of a machine whose load was 50 to 230.

| Build | Scripts | Hold | Show their bug | Cannot run |
|---|---|--:|--:|--:|
| 3.1 (71e4a018) | unchanged | 142 | 2 | 2 |
| 4d1a9348 | unchanged | 137 | 1 | 8 |
| 7222ef05, with both constants of the edition raised to 5 | seven adapted, as below | 143 | 1 | 2 |
| 3d39f0d0 | seven adapted | 143 | 1 | 2 |

No old bug came back. We also compared each script's last line on the first two builds, since a script that accepts any refusal can hold for a new reason. One did.

## Stopped by a change that was meant

Each holds once it takes the step that the changelog or the runbook gives.

| The script | What stopped it | The step, and what followed |
|---|---|---|
| A weight or a quorum of `1.000` | unequal weights | `--votes-may-show`. The weight is refused as having two readings |
| An update with no weights, of a weighted roll | the same | The same. It is refused, and the weights stay |
| An update that leaves one holder of a weight | the same | The flag for the roll and its poll. The update, which lacks it, is refused |
| A latecomer to a weighted poll, in JavaScript | the same | `votesMayShow`. All 11 are counted |
| Heavy members join an unweighted poll. It held, but only by that refusal | the same | The same. They are refused as in 3.1 |
| One replica of three comes back on 2.0 in an upgrade | [It counts as down](witnesses.md), so after a total outage the others wait for it | Bar it until it is upgraded. Upgrading it at once works too |
| Every replica is restored, to make a fork for the audit | The gateway has seen more, so the ledger stays closed | Delete its `checkpoint.json`. The audit then exits with 6, as in 3.1 |

No script was stopped by the moved packages, by `found alone`'s signers, or by the wait for gateways.

## As in version 3.1

- **A replica dies as a handover begins,** and the ledger stops. [That is known](bugs/death-in-a-handover.md).
- **An added voter's gateway dies for 20 s over the close.** The script needs her to be lost, to see whether the result warns, and so cannot run. We printed what she was told: in three tries of three she waited, and was counted.
- **An operator's memory in six large polls** needs five processors, and we had four. Without that check it first got no key, beside ten other scripts. Alone it took 792 MiB of its 1,024. That is a weaker test than was meant, and is not counted above.

Version 3.1's second failure was a crowd on a thin link, which lost 119 of 400 voters. That script had held on 3.1 before, and we did not trace it.

## Beyond the scripts

- `make demo` passes. So do nine scripts for faults that others have reported in public, such as older browsers and Microsoft's sign-in. A weighted poll that showed a large holder's vote is refused, unpaid.
- None of 3.1's commands or flags is gone, nor any name in `client` or `audit`.
- `handover submit`, with no new flag, took 7 s beside a poll with half an hour to run, and 36 s beside one that closed in 35 s. With `--timeout 40s` and a close in 55 s it found no better moment, and went at once. Each poll completed.
- **No script saw the one regression.** [The default number of picks had changed](bugs/seats-changed-the-picks.md), and with it the winners. We found it by reading each line of the changelog against 3.1's guides. A script guards only the bug that it was written for.
