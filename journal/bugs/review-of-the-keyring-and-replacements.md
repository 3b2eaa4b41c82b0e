# A review of the keyring's locks, parents fetched together, and replacing a party

It found no new bug in [the keyring's](keyring-syncs-silence-an-operator.md), [the gateway's](changes-from-new-devices-collapse.md) or [the parties'](admit-pays-twice.md) fixes. Each case below was run once, with toy parameters.

## What held

- **The keyring, on processes.** Three operators had syncs of 40 ms and epochs of 8 s. Twenty times, one or all were killed, restarted, and within 2 s lost their unsynced writes. All 140 polls completed with the right totals, and no poll's secret or old epoch key was left.
- **The keyring, under the race detector.** Twelve goroutines kept, answered, read back, mended and erased at random, across restarts. No poll got two totals, and nothing hung.
- **Parents.** Voters of eight polls changed their votes together from new devices, 200 ms from the boxes, while one keeper was paused and then another killed. None was lost, and the slowest waited 2.6 s.
- **Paying once.** Each `party admit` was killed about 45 times after it had signed. The newcomer got each gift once. One on 4.0 got all of it, in its operator's account.
- **The gateway.** A leaver's gateway with a new key and a new URL was dropped, and no other.

## Leads, by reading

- A kill and a power cut can leave an opening without the answer that it inherited, until its epoch key is about to go. If that key is damaged first, the opening could answer another total. The ledger would have to fork too.
- A parent's receipt is now fetched at no caller's charge, and can hold its turn for W. With a slow ledger, invented parents hold turns longer than they did.
- A proposal that drops one party's gateway and adds another party's gives the new one to the first, unless it has `--party-gateway`.
- A second `party admit` with a new invitation deletes a gift that the first had yet to pay.

Not tried: a lying replica or box, polls of version 2, and an `admit` that is run again after its transfer has expired.
