# Dealings were given up while they crossed a thin link

**Mended,** but for the last case.

**Found by** reading, in [the review of work at the boxes](../review-of-work-at-the-boxes.md) and after [other fixed waits](fixed-waits-on-thin-links.md). Each was then shown on whole nodes on simulated time. The poll got no key.

| Showed | Cause | Fix |
|---|---|---|
| A locked poll's dealing that took over 10 s to reach the replicas was never taken | Its boxes' words are gathered first, and had lapsed by then. Each retry sent the bytes again | The replica stores it all the same, beyond the call, and says `TooEarly`. The carrier asks it again with new words and no bytes |
| An upload to a replica was ended after 10 s, and a push between replicas after 15 | Nobody reported on them, and bytes in buffers seem to stand still | Both get reports of progress, though only once they are slow |
| A dealing that took over a minute between two boxes was never taken | A flight, and a piece's stay at its carrier, each had a minute. And a reply that is silent for a minute is ended | They go on while bytes move. A carrier that is stuck says so again every 30 s |

No message changed. A replica of 4.0 never says `TooEarly`, and a carrier of 4.0 takes that as it took `Expired`.

**Cost.** A dealing that a replica has begun to store is stored even if its carrier leaves. A lying box that its shard needs, and that trickles reports, can hold a batch for 10 minutes and not one. If it is not needed, another is asked after a minute.

**Open.** With boxes inside the replicas, a dealing shares its link with the ledger's own messages. At 100 kbit/s the ledger lost its leader for 30 to 70 s, and the dealing was taken within two minutes in 7 runs of 11, where before it was in none. At 50 kbit/s it never was. To keep the dealing at its carrier was tried, and gave those seven. The rest needs the ledger's messages to go first on the link, or to be fewer. A renewal that comes just after a word has lapsed also sends the bytes again.

**Tests.** In `lab/bubble`: `TestALockedPollsDealingCrossesAThinLinkToTheReplicas` and `TestABoxKeepsToADealingThatItIsStillSending`. `TestBugADealingOnAVeryThinLinkCostsTheLedgerItsLeader` is expected to fail.
