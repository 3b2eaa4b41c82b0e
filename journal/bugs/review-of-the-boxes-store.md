# Review of the boxes' store and the seal in version 4.1

It looked for a lost receipt, a wrong total, a voter lost with no warning, and a live member named. It found none of those, and two lesser bugs, which are mended: [an unproved result's CSV](unproved-csv-looked-proved.md), and [a released result that the module called locked](one-refusal-made-a-result-locked.md).

## What held

| Change | Tried | On |
|---|---|---|
| [A slow box](slow-box-beside-a-dead-one.md) | Beside a dead one, with syncs of 6 s, and of 0 to 12 s by turns. Seven polls opened or closed meanwhile. Every voter got a receipt. Two polls with 12 and 20 s to decrypt failed as `LedgerUnavailable`, and named nobody | Processes |
| The same | One that is not needed delays a key by a second. One that hangs after being slow causes a warning, and no more polls are sold | Simulated time |
| [Flipped bits](flipped-bit-in-a-lone-box.md) | One in each new segment, 22 times: after a stop, a kill, a poll's end, and the loss of the index. Results and audits were right | Processes |
| [Locked polls' dealings](dealings-on-thin-links.md) | Replicas whose `fsync` takes 2 s: with boxes of 4.0, with replicas of 4.0, and with a replica killed | Processes |
| [Lost dealings](members-named-for-the-keepers-lack.md) | Windows of 8 s to 10 minutes, whether or not the members had been on since the key | Simulated time |
| [Idle knocks](motion-waits-for-a-long-dead-gateway.md) | A gateway, or the ledger, cut off for up to 9 s before a motion, at each phase of the knocks, near and far. None warned or waited | Simulated time |
| The same | A gateway that was frozen for 40 s held up no motion. When it woke just before a close, its voter was counted. Both results warned | Processes |
| The line, spares and the ration | 70 polls at 200 ms, with two members of seven cut off. Then a box was cut off, or all restarted, with or without the ledger, or no member reached one. All completed | Simulated time |
| Short polls in line, and an operator's front | 170 polls with 10 s to decrypt, at 20 and 200 ms, with one member of three cut off. Then all boxes restarted, or no member reached one. All completed. In the last case, at 200 ms, the slowest ended 5.5 s after its total | Simulated time, where processors are never short |

## Tests that were rewritten

Those of the slow box, the short motion, the silent replicas and the locked result are as strict as before, or stricter. Two ask for something else, as their files say. A result beside dead boxes is now wanted only on request. The expected failure on a thin link went from 100 kbit/s to 50, and 100 has no test, since it passes only by chance.

## Leads, by reading

- After a write of 10 s a box syncs a file that has nothing left to write. A disk that is slow only to write would pass that, and the box be ready between two such writes.
- One inquiry that is answered, for any poll, keeps a gateway beside full replicas from fetching counted voters' receipts for 3 s.
- `Store.Mend` reports success for a ballot that has a sound ciphertext and no proof. No way was found for a lone box to have one.
- A restarted box places its polls 256 at a time, so one record that is slow to come holds up the rest.
