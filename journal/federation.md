# Twenty thousand polls in one second

**The problem.** `federation` had never been run. Its 20,000 polls close within one second, as a gateway, a box, the leader and 4% of the operators die.
It passes if nobody who was owed a receipt is lost, and every poll with a threshold has a checked tally within 60 s. The aim is 20 s.

## The questions, written before each cluster

1. **Does `federation` pass on at most 512 cores, and which machines set its time?** One machine cannot say. Its keys alone take about 40 cores for seven minutes, its boxes keep 400 GB,
   and the question is whether four replicas, which do not divide their work, keep up with eight shards that do.
