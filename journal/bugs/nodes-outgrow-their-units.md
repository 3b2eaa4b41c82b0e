# Nodes could outgrow the memory that their units allow

**Found by** reading version 4.0's manual and journal, and by an independent test's leads.

| Case | Cause | Fix |
|---|---|---|
| The manual gave a replica with 20,000 polls 8 GiB, and its unit 4 | The unit was older than that figure | The unit and a party's Compose file allow 8 |
| The busiest operator of `federation` took 0.96 to 1.1 GB, and its unit allowed 1 GiB | No slack | Both allow 2. Its collector still aims at 768 MiB |
| One address filled a replica's memory for relayed calls, with watches that named 30,000 leaves each | A gateway charged a watch for its ids, and not its leaves | It charges for both |
| By reading, the public's reads of dealings at a box could hold a poll's dealings for each processor | They took no part of the budget that sums take | They take it too |

**Cost.** A machine must have the memory only if its load needs it. A public read of dealings can wait behind sums.

**Test.** `TestAGatewayChargesAWatchForTheLeavesThatItNames`. The last case was not reproduced, and has no test of its own.
