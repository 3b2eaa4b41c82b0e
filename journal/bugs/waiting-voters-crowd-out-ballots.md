# In edition 3, waiting voters crowd out their own ballots

**Test.** `TestWaitingVotersCrowdOutNoBallots` plays `workloads/small-crush.json`: 5,248 ballots at 270 a second, with every node on one core.
It has no small form, since computing takes no simulated time.

**Showed.** In one run on a crowded machine, 2,796 ballots that were owed a receipt got none. Some that had a ticket were refused as `TooLate`. All seven polls completed, and the checker found no wrong sum.
The gateways took 105 of the nodes' 148 CPU-seconds.

**Cause.** A waiting voter cost some requests or writes each second, so a backlog took the time that would clear it. And a stub was dated when it was parsed, which could be after the close.

**Fix.** Voters are sent away for a pause, and bytes are dated before they are parsed. [The decision](../overload-costs-time.md) has each step, and what is left.
