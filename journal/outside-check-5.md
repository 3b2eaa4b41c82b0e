# The fifth outside check of the fixes

Made with [the outside check](../docs/blackbox.md) on build e0b4910e, by somebody who wrote neither the product nor the checker, on a shared virtual machine.
No run gave a wrong tally, lost an acknowledged ballot, or moved money wrongly.

## The whole script

Seed 82219, with the upgrade from 2.0, on eight cores: 39 runs, 1,077 polls, 46,048 ballots, 218 faults, 26 minutes. 36 runs passed, and all 71 planted lies were caught.

| Run | Violation | Cause |
|---|---|---|
| `short-3` | P34: two of three replicas ran, and logged nothing for 22 s | [known](bugs/restart-while-another-is-down.md) |
| `misuse` | P10 and P22: one ballot, sent 51 ms before the close, was lost with no warning | [a false release](bugs/false-release-leaves-no-mark.md), known |
| `misuse` | P21: a poll that the liar held was cut short | SECURITY.md allows it; the checker does not count a liar as a fault |
| `syncs` | P5, three times: a seal came after 2.8 s of quorum | **the checker's mistake** |

In `syncs` a replica stopped for a sync that failed at the end of the fault, and exited 0.8 s after that end. Meanwhile the checker took it for a voter that had let the other two through their gates.
The polls were sealed 0.2 s after its restart. The same history passes if that replica is in doubt until its exit. The checker was left as it is, so this can recur.

It excused 456 ballots that were [in line while the network was out](bugs/outage-that-outlasts-the-seal.md), three that were in line at one gateway by plain HTTP, and five audits that lacked ballots after lost disks.

## Faults that the script lacks

These were added to a copy of the checker, which is not in the repository. The runs were small: two cores, 13 operators, and 84 to 430 ballots. Each was made once, unless it says otherwise.

| Fault | Result |
|---|---|
| windows of ten minutes, so that gateways name their voters, with gateways killed, paused and wholly cut off. The script's windows are too short for that | passed |
| power cuts that also undo the names that no sync of a folder covered | passed |
| the ledger and a committee without power for 70 s across a close | passed |
| a replica's or three members' whole machines put back to a copy, with their keys | passed |
| reads that hang, at replicas and members | passed |
| syncs of 100 ms at replicas or members; of 700 ms at the leader, or a follower | passed |
| round trips of 200 ms, with crashes and cuts, and windows of a minute | passed |
| `vote` with a clock that is from 20 s to 400 days off | passed |
| all replicas restart at a close with syncs of 400 ms, and windows of 10 s | P4, P5, P7, P10, P25: [known](bugs/slow-restart-loses-voters.md) |
| links of 2 Mbit/s at members, a gateway or a follower; of 10 Mbit/s at the leader | no violation |
| a link of 2 Mbit/s at the leader | P4, P5, P7, P17 in three runs of four: 1, below |

## What was new

1. **A leader whose link is full can keep the lead while the log stands still.** That lasted 5 to 9 s, while other polls made keys and both followers had good links. With windows of 10 s, 13 and 6 ballots that were owed a receipt got `NotCounted`.
   With windows of one and two minutes none did. By reading, a leader hands over if it hears too few or applies slowly, but not if its entries are slow to commit. The link was a proxy with deep buffers, and a real one may queue less.
2. **A lying gateway that holds a poll can have the result name the honest gateways too,** as not having released it. It releases, says that it has restarted, and goes on listing tickets. All releases together would seal the poll, so replicas
   propose none, and time runs out with none on record. That showed in seven of eight held polls, and in neither of two whose liar listed no ticket. [The fourth check](outside-check-4.md) had seen it once.

## The promises

| | |
|---|---|
| Broken | P10 and P17 (a false release, a long outage, a slow restart, 1); P22 (a false release); P34; P4, P5, P7 and P25 in their times only (a slow restart, and but for P25, 1); P41 in whom a result names (2) |
| Held | P1, P2, P6, P8, P9, P11, P12, P14 to P16, P18 to P20, P23, P24, P26 to P33, P35 to P40, P43; P21 but for a liar's hold |
| Held in the part that is checked | P3 (no attack), P13 (44 polls), P42 (one address), P44 (keys and passes) |
| Not checked | a lying operator or committee, liars that collude or can fork, a gateway that lies to members (P3, P41) |

"Held" is of these runs only. The [known issues](../docs/known-issues.md) break more, with faults that were not tried here: a reset with loss, a hostile organiser, 300 closes on four cores, thousands of lost pieces, and members' links of under 2 Mbit/s.
