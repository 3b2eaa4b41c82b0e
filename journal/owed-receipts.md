# Ballots that were owed a receipt

[A check](last-check.md#the-third-check-at-bef39fc) lost such ballots in a soak and in `outages`. Here "before" is 27cf2e0, and "after" is c6dd727 or dab9de3.
The runs were on eight cores of a busy workstation, whose host at times took over half of them. **Neither the soak nor `outages` was run for this**; [both passed later](last-check.md).

## A ballot that waited

A soak's ballot came a little over 5 s before the close, and 35 ms after its lane's last batch. It was waiting for the next when every replica was paused.

A ballot sent L seconds before the close is owed a receipt unless an outage takes 5 of them, so it can count on L-5. A wait of 0.5 s and a batch of 0.5 s fit in that
once L is over 6, and below 5 nothing is owed. So the spacing only ever breaks the rule in about one second of a poll's life.

| Option | |
|---|---|
| no spacing at a gateway with under 15 ballots a second (2dc7cb8) | the seed lost the same ballot again, since load has nothing to do with the rule. Taken out, with its gauge |
| send whenever no batch is in flight | a batch for nearly every ballot of a small poll, all through its life; not built |
| a spacing of a tenth of L-5 | hurries for 5 s where 1 is needed; not built |
| **25 ms from 6 s to 4.5 s before the close**, and whatever is waiting goes at 6 s | the half second below 5 is for the ballot's way to the gateway |

A lane with four batches in flight does not hurry. In an outage it would use up its 24 places on tiny batches, and the rest of its ballots would have none.

| | Before | After |
|---|---|---|
| 16 toy polls of 180 ballots; all replicas paused 4.7 s before each close, until after it: owed ballots lost, in one run | **13** | 0 |
| `rush` cut to 31 polls, 2,281 ballots and one gateway, twice: batches | 1,275, 1,277 | 1,402, 1,394 |
| CPU of all nodes, s | 96.3, 95.8 | 104.5, 95.4 |
| worst tally, s | 0.54, 0.46 | 0.39, 0.36 |
| `full-poll` cut to 7,000 ballots and one gateway, twice: batches | 217, 216 | 251, 256 |
| CPU of all nodes, s | 66.2, 66.0 | 69.5, 66.8 |
| reckoned from the real schedules: `rush`'s batches; those in its last 4 s | 9,738; 2,231 | 10,386; 2,219 |
| and `full-poll`'s | 2,033; 171 | 2,230; 173 |

At three ballots' cost for a batch, that is under 2% of `rush`'s CPU, and 1.2% of `full-poll`'s. The last seconds, on which the tally depends, are as they were.
At a quiet gateway a ballot that closely follows another waits up to 500 ms again.

**The rule can still be broken.** It owes a receipt to a ballot that had 10 ms before an outage of 4.99 s, and no batch is that quick.

## Copies that took a live gateway for dead

In `outages`, three polls each lost most of one or two batches. A history has the ledger's list of counted serials, in which each batch is a rising run, so the batches could be read from it.

- All three polls had the same home gateway.
- Some ballots of each lost batch were counted alone or in small batches, from 50.6 s, before copies should have left their standby. All came from one of the two voting machines.
- In poll 28, that machine's ballots were counted, apart from their batch, if sent from 45.78 s on, and lost if sent up to 45.69.

A client sends a copy after 2 s, or at once if the gateway misses a probe. So at about 47.7 s that client must have found the gateway late with one probe, and sent copies of its last 2 s of ballots,
marked to say that the first gateway was dead. Ballots sent a moment later went to it as usual. But the mark stayed, and such copies go ahead 2 s before the close, which was just as
the ledger came back. One got in first and spoiled its batch. We think that another spoiled the second attempt; the third, one ballot at a time, was then too late.

| Change | |
|---|---|
| A client takes back such a copy when the first gateway answers again, and sends it with the true mark | at most one more upload for each copy. A gateway that feigns death gains nothing over one that just sits on the ballot |
| In a poll's last 2 s, what is left of a spoiled batch goes one ballot at a time at once | nobody else's copy can spoil those. It costs up to 63 batches for one |
| A copy whose first gateway is alive also waits while the ledger has been silent for a second | a gateway that had just been paused did not know of an outage |

A longer timeout for probes would only make the mistake rarer, and would slow the escape from a dead gateway. A ledger that took part of a batch would end all spoiling, but it has only the batch's sum.

For a likeness, three replicas at 80 ms round trips were cut off five times, from 6.2 to 1.4 s before a close, and each time a gateway was paused for 1.2 s. Some builds logged each copy that went ahead.

| | Before | First two changes | All three |
|---|---|---|---|
| copies that went ahead of a live gateway, marked dead | 120 | 0 | 0 |
| owed ballots lost, by run | 0, **3** | **4**, 0 | 0, 0 |
| all ballots refused as too late | 109, 112 | 74, 68 | 71, 45 |

**The 4 are not explained.** In that run the ledger gave its first receipt 0.07 s before the close. Two ballots that may have shared their batch were counted, which suggested the third change,
but no logged run showed a copy escaping in that way. We also suspected a back-off in `failover`; in a trace of eight outages, every batch was at a replica by the time that the first was answered.

`backlog`, with twice the closing polls and a gateway paused in each outage, passed with the old code and with the first two changes. With only the first it lost 31 ballots,
in an outage after which the ledger gave no receipt at all until the poll had closed. `smoke`, `power-cuts`, `backlog` and `gateway-at-close` passed at dab9de3.

**Left as it is:** a client does not probe a gateway that has never answered it, and marks its copies as if that one were dead. A voter who casts one ballot may be such a client. Only the second change helps then.
