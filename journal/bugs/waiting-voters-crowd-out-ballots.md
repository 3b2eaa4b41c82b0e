# In edition 3, waiting voters crowd out their own ballots

**Open.** `TestBugWaitingVotersCrowdOutTheirOwnBallots` plays `workloads/small-crush.json`: 5,248 ballots at 270 a second, with every node on one core.
It has no small form, since computing takes no simulated time.

In one run on a crowded machine, 2,796 ballots that were owed a receipt got none. Some that had a ticket were refused as `TooLate`. All seven polls completed, and the checker found no wrong sum.
The gateways took 105 of the nodes' 148 CPU-seconds.

[The gateway's entry](../gateway-3.md#overload-on-one-core) has what was tried, and the two likely causes. A waiting voter costs some requests or writes each second, so a backlog takes the
time that would clear it. And a stub is dated when it is read, which may be after the close.

[`crush` fails too](../boxes-first-timings.md), and there the gateways do not recover: some 44,000 voters had no answer 140 s after the tally.
