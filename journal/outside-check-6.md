# The sixth outside check of the fixes

Made with [the outside check](../docs/blackbox.md), unchanged, on build aec52c92, by somebody who wrote neither the product nor the checker. Other tests kept the rest of the virtual machine busy.
No run gave a wrong tally, lost an acknowledged ballot, or moved money wrongly. It found no new bug.

## The whole script

Seed 121574, with the upgrade from 2.0, on eight cores: 39 runs, 1,081 polls, 45,787 ballots, 214 faults, 27 minutes. 37 runs passed, and all 71 planted lies were caught. No run was repeated.

| Run | Violation | Cause |
|---|---|---|
| `short-3` | P34: two of three replicas ran, and logged nothing for 22 s. The five polls then open failed as `LedgerUnavailable` | [known](bugs/restart-while-another-is-down.md): the one that had restarted waited for the one that was down |
| `misuse` | P10 and P22, in two polls: six ballots, sent up to 667 ms before the close, were lost with no warning | [a false release](bugs/false-release-leaves-no-mark.md), known |

All six went first to the lying gateway. The polls were sealed 0.1 s after their close. An honest gateway said "in line" 0.3 to 0.9 s after that, and then `NotCounted`.
The checker's [mistake in `syncs`](outside-check-5.md) did not recur, and is not mended.

It excused 413 ballots that were [in line while the network was out](bugs/outage-that-outlasts-the-seal.md), 218 of them in `short-3`; two that were in line at one gateway by plain HTTP; and two audits that lacked ballots, of committees of five, after three disks were wiped.

## The promises

| | |
|---|---|
| Broken | P10 (a false release, a long outage); P22 (a false release); P34 |
| Held | P1, P2, P4 to P9, P11, P12, P14 to P21, P23 to P33, P35 to P40, P43 |
| Held in the part that is checked | P3 (no attack), P13 (44 polls), P41 (one lying gateway or replica), P42 (one address), P44 (keys and passes) |
| Not checked | a lying operator or committee, liars that collude or can fork, a gateway that lies to members (P3, P41) |

"Held" is of these runs only, and with what the checker [excuses](../docs/blackbox.md#what-it-excuses). The faults that [the fifth check](outside-check-5.md) added were not played again.
They broke P4, P5, P7, P17 and P25, by [a slow restart](bugs/slow-restart-loses-voters.md) or [a jammed leader](bugs/jammed-leader-keeps-the-lead.md), and both are still open. The other [known issues](../docs/known-issues.md) break more.
