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

## HTTPS

The check is in the one function that reads `KEY,URL,ADDRESS`, for founding and for proposals. In the genesis's own check it would have stopped networks that exist. `--allow-private` lifts it, since that already marks a network as not public.
