# What founding sets by default

**Problem.** With version 2.1's defaults, seven keepers got 4 signers, so one liar could fork the ledger, and that can never be changed. Both capacities were unlimited, and `found plan` took a public `http://` gateway in silence.
The runbook gave better flags, but whoever left them out was told nothing. All three are now defaults of the commands. The ledger's rules are as they were.

## Signers

It takes 2Q − n liars to fork. More than two thirds gives 3 of 4, 4 of 5, 5 of 6 and 5 of 7, which take 2, 3, 4 and 3.
For three keepers it gives 3 of 3, which stops at every restart, while 2 of 3 falls to one liar. Neither is a safe default, so the command makes them choose.
`found alone` keeps the majority: one party holds every key, so more signers would only cost availability.

## Capacities

A network is designed for 300 polls of 50,000 that close together. With a tenth spare, the rules reckon each at 55,000 / 300 s = 183 ballots a second, and at 10 batches a second with two gateways, or 23 with five or more.

| Option | Sells | |
|---|---|---|
| Unlimited | 10,000 polls of any size | a flood is bounded only by its price |
| The runbook's 5,000 and 1,500 | 27 such polls | our first advice, which refused nine tenths of the load that we aim at |
| Require both flags | | stops every old command, and a founder has no figures yet |
| **60,000 and 7,500** | 327 | chosen |

This is a bound, and not a measure of any machines. Version 2.0 took 8,700 ballots a second on 360 cores, so it would serve those polls only if under a sixth of their voters were still in line at the close.
The rules count all of them. Counting fewer, or draining for longer than five minutes, would be a change to the rules.

The prices are unchanged. At 300 such polls a day, version 2.1's charge rose from 2,685 to 687,360, and the runbook's billion coins were gone on day 26. Keepers who expect that load must raise the doubling sizes.

### In version 3.1

A design review called 60,000 a bug: it sold closes that nothing had been shown to serve, and all of it could fall on one shard.

| Option | Polls of 55,000 at one close | |
|---|--:|---|
| 60,000 | 327 | `nation` collapsed at 51,000 |
| 12,000, which `nation-quarter` served | 65 | that took four shards, and a network is founded with one |
| **5,000** | 27 | chosen: one shard served 5,300 to 6,500, with a keeper down |

A day of 300 such polls fits if its closes are spread over an hour. 300 at one instant fit up to 5,000 voter numbers each. Keepers who have more machines raise it.
A setting for each shard's capacity was rejected, since programs of version 3.0 refuse a genesis with a field that they do not know. So a shard gets its even part, and never less than 5,000: adding shards must not shrink the largest poll.

## HTTPS

The check is in the one function that reads `KEY,URL,ADDRESS`, for founding and for proposals. In the genesis's own check it would have stopped networks that exist. `--allow-private` lifts it, since that already marks a network as not public.
