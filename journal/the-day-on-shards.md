# The whole day, on shards

**The problem.** `day` has never passed the checker. On the new path it keeps 2.2 TB and takes 8,700 ballots a second, which no one machine of ours can do.

## The questions, written before each cluster

1. **Does one log take the bundles of 16 gateways and 20 shards at the full rate, 80 ms apart, and what must each machine have?** Making the ballots alone takes over 32 cores.
   The rehearsal is a tenth as long, at the full rate, with five boxes to a machine. A tenth of the polls would be cheaper, and would not load the log.
2. **Does the whole day pass?** That needs a disk for each of 100 boxes.
   The first two rehearsals failed, so the third is made on those machines, and the day follows only if it passes.
3. **Do 1, 2 and 4 full shards scale at 85% of linear?** Each box gets a machine of one core, so that boxes fill first. Filling four takes over 32 cores of voters and gateways.
4. **Does `outages` pass with real power cuts, and with packets of 1,500 bytes?** A killed process keeps its page cache, so one machine cannot say.
