# Second review: the checkers, the simulation and its fixes

By somebody who wrote none of them. **Found and mended:** [a certificate given up on one replica's word](certificate-given-up-on-a-word.md), and [two outages after a late seal](outage-from-the-seal-on.md) that blamed every member.

| The change | Verdict |
|---|---|
| A late draw was excused 1.2 s more for each replica's loss, even a follower's, and promise 4 said so | **Looser; undone.** Its seed is [a bug, since mended](election-after-a-late-draw.md). The new conditions on why the draw was late are stricter, and stay. The last second is still excused, and is listed as a known miss |
| A replica may be at its gate for 2 s after a leader's loss | **Looser; narrowed** to a loss within the gate's own second. It had excused a replica that was stuck for any time before. Seed 20233 needs what is left, and rightly: the gate waits for a commit, so there was no quorum. `AtGate` equals the old false kill |
| The seal is due at the close + G with a gateway that holds for ever | As strict: G was set to 4 s, which gave the same instant. The clause that it added to promise 4 is out again; SECURITY.md has always said this |
| A second processor for anchors | **A changed workload; undone,** but for one run of one limit. The miss is [an open bug](receipts-past-their-limits.md) |
| `TestLongFaultsBreakAPromise` | As strict. Its seed 10482 has an expected failure of its own |
| 400 draws of an outage need `HEAVY=1` | Right: they take 40 s, and the old test is unchanged. The last receipt's miss now has its test and its line |
| Harsh seed 111516 | Allowed: a liar of three comes to lead while another's disk hangs, and the promises have always needed that none lies for a poll to end in time |
| `CommitteeUnreachable`, `TooLate` after a restart, charges, weights | Stricter, or only for new workloads |
| The outside checker's rules on requests, expiry, audits, the seal, lines and clocks | As strict or stricter. Two excuses are new, for new workloads only: a gateway's watch with a lying replica, and the count of a killed console's revocations |

**The mutants.** The schedules caught 22 of 25. One that lets a replica with no leader listen survived all 10,000. Two more were stopped after three or four minutes. Each of the three now has a schedule written for it, which catches it and runs in CI.

**New seeds,** with the stricter checker: 8,393 plain, 6,201 long and 6,955 harsh. [One broke a promise](refused-ticket-delays-the-seal.md). In 13 an outage from the start let no poll begin, which the checker reports as too little traffic.

**`line.Contact`** was read against the real links' pauses. Load that delays heartbeats only makes a gateway name fewer members. Its cost is real: one gateway's restart turns a dead committee's `CommitteeUnreachable` into `TooFewBallots`, which the promises allow.

**Not tried.** Real processes. A restarted gateway whose heartbeats are answered while thousands of members' handshakes wait for over 3 s could still name live members, if no other gateway speaks for them.
