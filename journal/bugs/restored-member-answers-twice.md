# A member whose keys were restored can answer a fork twice (open)

**Found by.** A review of the cryptography, by reading.

**Showed.** In a test, a keys folder is copied, the member answers one total, and the copy then answers another. To be shown two it takes a forked ledger, which is beyond the promise of privacy.

**Cause.** The record of answers is in the file of the secret, so a backup has the secret and no later answer.

**Fix.** None. These were weighed, and none was built:

| Option | Why not |
|---|---|
| A copy answers for no poll that was drawn before it | The documented move makes the same files. A fleet that moved would fail every open poll, with its receipts |
| A copy waits until Q + 1 replicas show the total, which outlasts one liar | At 2 of 3 that is all. The liar's other partner looks just like a replica that is down, so a move and one dead machine would fail polls with nobody lying |
| It waits for them only a while | The liar keeps its other partner out of touch for as long |
| A second record in the data folder | The two folders are moved and restored together |

Each that would help trades counted ballots, under ordinary faults, for one helper fewer at a fork. A disk's snapshot would defeat them all.

**Cost.** None. The manual says never to back these files up.

**Test.** `TestBugRestoredKeysAnswerASecondTotal` fails, as expected.
