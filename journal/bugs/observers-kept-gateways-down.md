# Observers kept slow gateways from recovering

**Found** by an independent test of version 4.0: 1,500 polls that closed together never recovered, in two runs of two.

**Shown again** on real processes. Each poll had 8 voters, and from its close a client of its own that awaited the result. Four gateways shared one core, and one of them was restarted. The ledger was paused for the 20 s before the close.
100 s after it the gateways were still full, and gave no receipts. One had 4,500 connections that waited for a turn, and the observers had used up 20,000 files.

**Cause.** An observer asked more of a gateway for its being slow.

- Each of its two watches gave a gateway 1.5 s to speak. It then hung up, probed, and dialled the next. Once gateways were that far behind, those connections alone kept them so.
- It asked for its poll again 2 s after each answer, however long that had taken. A late answer also has it ask, and probe, every other gateway.

**Fix.** A watch that has met silence at a gateway asks the next for a quarter as many keepalives, down to one in 16 s, and waits accordingly. An observer rests for eight times what its last look took, up to 20 s. The JavaScript module has no watch, and was not changed.

| One run each | Voters with no answer, 100 s after the close | Too late | Results seen, of 1,504 |
|---|--:|--:|--:|
| Before | 4,631 | 1 | 717 |
| After | 0 | 1,575 | all, within 65 s |
| Control: after, with one observer for all polls | 0 | 0 | all |

In those runs an observer also rested after the close for a look that it had made before it. That delayed results behind a lying gateway, and was changed.

**Cost.** News still comes at once. But after a silence, as in an outage, the next hung gateway takes longer to notice, up to 17 s, and one that withholds news is found out later. Clients of 4.0 behave as before.

**Test.** `TestAnObserverAsksLessOfAGatewayThatIsSlow`, which fails without either half.

## What is left

The gateways recover, but too late for 1,574 voters who had come in time. Every result warned. An observer's first look goes to Q replicas, and when it is late, through every gateway. In the control those looks took over a third of a gateway for 15 s, in which it gave almost no receipts.
The run overstates this, since all its voters had one address and eight connections to each gateway, and so the turns of one caller among 1,500. They also shared a core with the observers. To answer a first look from the gateway's own copy was not tried.
