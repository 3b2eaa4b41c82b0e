# A review of named payments, of edition 6's last rules, and of changes of a roll

**Found by.** A tester who wrote none of these changes.

## Mended

[An extension at the close let shares vote twice](extension-let-shares-vote-twice.md). No fault was found in a rule, so edition 6's recording is as it was.

## What held

- **Editions 1 to 5.** Version 4.0's tests of the rules were recorded with its own code, [as edition 6's are](../edition-6.md#how-it-is-pinned). All 369 histories gave the same refusals, outcomes, leaves and stored state here. Those of over 3,000 entries were left out.
- **A lost reference,** on real processes: `transfer`, `poll create` (plain, locked and on a roll), `poll extend`, `roll create` and `election create` with its own roll. None paid again, and the passes that were compared were the same. Another amount or quorum was refused, and so was the reference of a cancelled poll. Through gateways of 4.0 a transfer was refused, unpaid.
- **4.0's audits** of polls, elections and the log, after named payments, a move between constituencies, a second constituency's refusal, a voter who was kept out and then counted, and cancellations. Each version also passed the other's archives.
- The cases of a fast clock and of a timeout in the module, rerun.
- The tests that these changes rewrote are as strict. Each either was an expected failure, or kept its cases and gained some.

## Leads, by reading

- An election's nonce has the weights of its first try. If a launch is finished with other weights, a restarted program trusts the first list for the later contests too.
- On a fast clock, one who joins just before the close of an *unweighted* poll is not held to its room, and its contest's size is not raised.
- A console of 4.0, or one behind only 4.0's gateways, that launches the restored draft of a roll with no poll stays at "launching". It pays nothing.
