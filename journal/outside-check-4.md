# The fourth outside check of the fixes

Made with [the outside check](../docs/blackbox.md), by somebody who wrote none of the product, on seven cores of a shared virtual machine of 32. Five mixes shared those cores with the whole run.

## What the checker left out

Each of these is now checked, and none showed a bug. There are 71 planted lies, where there were 63.

- P40: in the upgrade run, edition 2 began after the last poll had closed. The run is longer, and fails unless a poll took votes in both editions. Version 2.0 now also votes, reads results and audits there.
- P2: only the first question of the Go client's result was compared with the votes. Now all are, by group, and so is what `results` prints.
- P22: only the Go client was asked for the warning. Now `results` and `audit` are, and a gateway's restart must bring it.
- P19: `TooLate` was taken as true of any ballot after the close, even one that had been in line.
- P16, P30: every audit came after three disks were taken, which excused committees with t < 6. Now there is one before. A disk that was lost before a poll had its key no longer excuses it.
- P44: the keys of ended epochs were looked for only at operators that had left.
- P4, P39: a member that left later excused a failed draw, and a full disk excused the exit of any node.

[docs/blackbox.md](../docs/blackbox.md#what-it-excuses) now says all that the run with a lying peer excuses. That was 66 s of its 117, with every close in them.

## Every run

| Build | Seed | What | Result |
|---|--:|---|---|
| 3f2b535a | 60601 | **the whole script as it was**, with the upgrade: 39 runs, 1,058 polls, 44,267 ballots, 210 faults, 25 minutes | 37 runs passed. P10, P21 and P22 in `misuse` (1, 2); P34 in `short-3` (3) |
| 3f2b535a | 60602, 60606 | upgrades of three replicas, and of five with cuts, lost disks and leavers | passed |
| 3f2b535a | 60603 | all gateways, committees, the ledger or every node stopped cleanly, killed or paused at a close | passed |
| 3f2b535a | 60604 | leavers, with members' disks lost, rotten, full, hung or without power | passed |
| 3f2b535a | 60605 | one replica and one gateway | passed |
| 3f2b535a | 60607 | 300 polls that close at one instant, with 6 voters each and windows of 60 s | passed |
| 3f2b535a | 60611 | 17 runs of the script, with the stricter checker: 497 polls, 19,926 ballots, 105 faults | 16 passed. `misuse` as before |
| ba7c2e8e | 60621 to 60627 | crashes; disks; gateways; cuts; an upgrade; a lying gateway; floods from 24 addresses | passed |
| ba7c2e8e | 0, 60628 | `short-3`; `misuse` with no other fault | as before |
| 8b8d65e5 | 64201 | **the whole script**, with the upgrade: 39 runs, 1,077 polls, 46,124 ballots, 214 faults, 26 minutes | 37 runs passed. [Eight violations](#the-last-whole-run), all of known issues |

## What was found

Nothing that was not known. No run gave a wrong tally, lost an acknowledged ballot, or moved money wrongly.

1. **P10, P22: a gateway that [releases falsely](bugs/false-release-leaves-no-mark.md) drops the last second's voters, with no warning.** One or two ballots, in each of three runs.
2. **P21: a gateway that holds a poll on purpose has it marked as cut short.** SECURITY.md allows that, and a liar is a fault, but the checker does not count it as one. It was left so.
3. **P34: three replicas stop if [one restarts while another is down](bugs/restart-while-another-is-down.md).**
4. **P10: ballots in line are lost to [an outage that outlasts the seal](bugs/outage-that-outlasts-the-seal.md),** or that ends in its last 2 s. The checker excuses these: 474 in the first whole run. Two of them were lost to [starved nodes](bugs/overload-fails-polls.md) instead.

## The last whole run

A second tester, who wrote neither the product nor the checker, ran 8b8d65e5 once, on nine shared cores. All 71 planted lies were caught. No run gave a wrong tally, lost an acknowledged ballot, or moved money wrongly.

| Run | Violation | Known as |
|---|---|---|
| `misuse` | P10 and P22: poll 6 lost four ballots, with no warning. They reached an honest gateway after the seal | 1 |
| `misuse` | P22: poll 15 lost one, likewise | 1 |
| `misuse` | P10 and P22: poll 27 lost one, which reached an honest gateway 29 ms before the seal | 1 |
| `misuse` | P10 and P22: poll 30 lost two, which an honest gateway had in line for 3 s before the seal, while members were down | 1 |
| `short-3` | P34: two of three replicas ran, and logged nothing for 22 s | 3 |

All eight ballots went first to the liar, in the last 0.7 s. Polls 27 and 30 show that the issue was wider than the README then said. A ballot that is in line only by a ticket does not hold its poll
unless a gateway is seen to have failed, and the liar had released. Such a word carries no ticket, so by the code the command does not tell its voter "in line".

The checker also excused 719 ballots in line while the network was out (4), 48 of them in `starve`; five that were in line at one gateway by plain HTTP; and five audits that lacked ballots after lost disks.

## Are the checkers looser?

The same tester read every change to `blackbox/` and `internal/lab/check` from 0639d260 to 8b8d65e5. Neither now excuses anything, in a run that it already had, that it did not excuse before.

- `internal/lab/check` has lost the excuse for a late draw, and narrowed those for a liar's hold, a betrayed ballot and a stay at the gate.
- The new excuses of `blackbox/` apply only to its new runs. In `misuse`, a poll that the liar holds may be sealed as late as the close + G. In `lying-peer`, the ledger counts as out at every close, so that run says nothing of deadlines or of ballots in line.
- Its observers now ask seven things in turn where they asked five, so each is sampled less often.
- The simulation's own limit on a stay at the gate is new too. It was 1.5 s at first, and is now 2 s, or [5 s if a peer fails](bugs/gate-waits-for-a-failed-peer.md).

## The promises

This says what these runs showed. Other testers broke more, on slow links and with other workloads: see [the list of bugs](bugs/README.md). The whole script has not been run on any build after 8b8d65e5.

| | |
|---|---|
| Broken | P10 (1, 4), P22 (1), P34 (3) |
| Held | P1, P2, P4 to P9, P11, P12, P14 to P20, P23 to P33, P35 to P40, P43; P21 but for 2 |
| Held in the part that is checked | P3 (no attack), P13 (few voters), P41 (one lying replica, or one lying gateway), P42 (24 addresses), P44 (keys and passes) |
| Not checked | a lying operator or committee, liars that collude or can fork, a gateway that lies to members (P3, P41) |

## The whole check on 1a238a8d

A third tester ran it with seed 71137 and the upgrade from 2.0: 37 of 39 runs passed, with 1,077 polls, 46,799 ballots and 218 faults. All 71 planted lies were caught.
`short-3` broke P34, as before. `misuse` showed P21 twice, for polls that the lying gateway held, as above. One of those results names the honest gateways too as not having released it; [that has since been traced](bugs/seal-lacks-releases.md).
The checker excused 471 ballots that were in line while the network was out, two audits and two timeouts. After that build only 47334ea7 changed the product: it undid one fix.

The same tester held the JavaScript's derivation of a registrar to another HMAC on 20,020 inputs, and to Go's after a real reset.
Only `poll create` compares a register's nonce. If its hint to cancel is ignored, `poll voters` lists the lost poll's voters; by reading, `poll issue` and `poll invite` would use them too.
