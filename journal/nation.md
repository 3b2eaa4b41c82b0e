# Fifty thousand ballots a second

**The problem.** `nation` has never been run. It is 7.8 million ballots in 200 s, of which 10,000 a second go into one poll for a minute, while a gateway, a keeper and the leader die.
It needs over 1,000 cores, and 316 core-hours were left. That is one whole run and a few small ones.

## The questions, written before each cluster

1. **Does one shard of the largest machines, of eight cores, take 10,000 a second?** Making those ballots alone takes over 60 cores.
2. **What do 36 gateways and 14 shards cost the log, and do they recover from 11 s without a quorum?** A sixth of the rate gives nearly as many bundles, and as many followers. It runs straight after the first, on the same machines.
   The first collapsed and the second never began, so a second cluster asks both in one run, with the first mend, and with rounds of 200 ms.
3. **Does `outages` pass with packets of 1,500 bytes,** now that [its cause](bugs/pause-leaves-no-time-to-be-counted.md) is mended? One machine has no real power cuts.
4. **Does `nation` pass?**

The toy profile looked like a cheap way to load the log in full. On one machine its ballot still cost the nodes 6.4 ms, so that was dropped.
