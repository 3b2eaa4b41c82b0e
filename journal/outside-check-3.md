# The third outside check of the fixes

Made with [the outside check](../docs/blackbox.md), by somebody who wrote none of the product, on eight cores of a shared virtual machine of 32, whose load was from 5 to 260. Trials shared those cores with both whole runs.

## The exemption for a lying replica was too wide

It was said to be of a gateway's lists. It also covered checkpoints, outcomes and every poll's record, where SECURITY.md allows a liar only "balances, lists, and a poll's progress within a stage".
Now only the list of all polls, watches and progress within a stage go unjudged. That found 1 below at once.

Each new liar comes with the allowance that the documents give it, and [docs/blackbox.md](../docs/blackbox.md#what-it-excuses) lists those. A write's charge is now compared with the settings in force, and not with 1. There are 63 planted lies, where there were 54.

## Every run

| Build | Seed | What | Result |
|---|--:|---|---|
| 0639d26 | 187576 | **the whole script as it was**, with the upgrade: 36 runs, 955 polls, 42,379 ballots, 184 faults, 24 minutes | 33 runs passed. P44 in `syncs` (2); P5 and P10 in `settings` (4); P34 in `short-3` (7) |
| 0639d26 | 1 | a lying replica, judged more strictly | P41 (1) |
| 0639d26 | 1 | rival settings, with two consoles and reminders; a gateway of three that misuses its key | passed |
| 0639d26 | 1, 5 | a replica of seven that lies to its peers | passed |
| 0639d26 | 1, 4411 | upgrades of three and of five replicas, struck as the edition begins | passed |
| 0639d26 | 7702 | a gateway of two that misuses its key | P11 (3) |
| 908f35b | 9037 | an upgrade, with organisers and a console that are upgraded in mid-poll | passed |
| 8d48a32 | 9035; 9032, 9036; 9034 | such an upgrade; rival settings and two consoles; a lying replica | passed |
| 8d48a32 | 9033 | a gateway of three that misuses its key | P10, P22 (5) |
| 8d48a32 | 9031 | a replica of five that lies to its peers | failed by the checker's fault: three honest replicas were left where four must sign, and it did not make the reset that the runbook asks for. It does now |
| 8932662 | 6, 9041 | that with a reset; a liar among seven | passed. Slow disks let only 2 and 4 faults land |
| 8932662, 78f528d | 9042 | a liar of two gateways that strings voters along, with the page and the module | P11, 43 times (3); passed |
| 7afa1ad | 9051 | a lying replica, with the stage judged too | passed |
| 7afa1ad | 35138 | **the whole script**: 39 runs, 1,052 polls, 46,014 ballots, 204 faults, 28 minutes, for some of them with syncs of 0.3 to 0.5 s | 30 runs passed. P11 in `liar`, `liar-of-two` and `misuse` (3, before its fix); P10 and P22 in `misuse` (5); P4, P5, P7 or P10 in `outages`, `runbook`, `settings` and `short-5` (4); P43 in `console` (6); P34 in `short-3` (7) |
| 552a051 | 35138 | `liar` without errands, `liar-of-two` and `misuse` again | passed; passed; P10 and P22 (5) |

## What was found

1. **Mended in 414be76. P41: an honest gateway gave a false result on one replica's word,** to a caller that asked for no proof. With the proof it gave a false stage. Three later runs showed none.
2. **Mended in da4aeee. P44: a poll's secret stayed on a member's disk** if the sync of its file had failed. The second whole run did not show it, but nor need it have met that fault.
3. **Mended in 64b8511. P11: a gateway that says "in line" for ever kept an uncounted voter from being told,** though the log proved the honest gateway's refusal.
4. **Stands. P4, P5, P7, P10: replicas that restart took 2.4 to 6 s to serve,** on crowded cores or with slow syncs. That lost 56 ballots in line in the first whole run, and 94 in the second. Each voter was told.
   It also failed one poll that had 5 s of quorum: the ledger served 1.9 s before its close, and none was then drawn in the last 2.5 s after an outage (now, the last second). A [known issue](bugs/slow-restart-loses-voters.md).
5. **Stands. P10, P22: a gateway that gives tickets and releases early drops the last second's voters, and the result has no warning.** An honest gateway had said "in line" to them, after the seal. A [known issue](bugs/false-release-leaves-no-mark.md).
6. **Stands. P43: a message [waits for as long as the console's clock was fast](bugs/message-waits-out-a-fast-clock.md).** The errand gave up and left its poll open, which the checker also reports as P6 and P44.
7. **Stands. P34: three replicas stop if one restarts while another is down.** A [known issue](../docs/known-issues.md).

No run gave a wrong tally, lost an acknowledged ballot, or moved money wrongly. The first whole run excused 589 ballots in line during an outage that outlasted the seal, 1 in line by plain HTTP, and 2 audits that lacked ballots after lost disks.

## The promises

By both whole runs, and the runs after them. The whole script has not been run on any build after 7afa1ad, nor with the check of a stage at a misled gateway.

| | |
|---|---|
| Broken | P10 and P22 (5), P34 (7), P43 (6, only lateness). On crowded cores or slow disks also P4, P5, P7 and P10 (4) |
| Broken, and held after a fix | P11, P41, P44 |
| Held | P1, P2, P6, P8, P9, P12, P14 to P21, P23 to P33, P35 to P40 |
| Held in the part that is checked | P3 (no attack), P13 (44 polls, not 300), P41 (one lying replica, or one lying gateway), P42 (one stranger), P44 (keys and passes) |
| Not checked | a lying operator or committee, liars that collude or can fork, a gateway that lies to members (P3, P41); voters and auditors with version 2.0 (P40) |
