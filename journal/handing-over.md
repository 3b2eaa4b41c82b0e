# Handing over

**The problem.** A leaver was let go when its last poll ended, and exited. Stand-ins noticed within the hour, if the committee had any to spare. Five of
eleven left together, and 12 of 45 ballots were gone from the audit: nothing had failed, and everybody had followed the guide.

## The options

Only the last was built, so there are no figures for the others.

| | Why not |
|---|---|
| Hold the leaver until the retention ends | Sound, and two lines. But it makes leaving take 30 days, and people switch off. It remains as the fallback |
| The leaver sends its pieces to an heir | Needs a way to reach operators that have no stream, and fails for a leaver whose disk is damaged. Repair already makes any seat's piece from the others |
| An heir inherits the seat, and just the batches that it signed | The least traffic. But with eleven operators and a committee of eleven there is no outsider, so it needs stand-ins as a second mechanism, and a way to learn that they have finished |
| Heirs follow from the registry by hash, with nothing in the ledger | They change whenever the registry does, so readers cannot find them, and an heir that loses its disk forgets its duty |
| **t staying operators each keep a piece of every batch** | |

The last has a condition that anybody can read off a list, and treats members and outsiders alike. It costs more: at 6 of 11 the first leaver has six members fill in the
five batches in eleven that each did not sign, which adds 45% to what the poll keeps (reckoned). Later leavers that are not among those six cost nothing.

## Decisions

- **A leaver gives away only its own seat.** My first plan let it name keepers for any seats. One dishonest member could then name t of its own identities, which
  would all say that they had the pieces, and every honest leaver would believe them and go.
- **A seat stays its giver's until the heir has finished.** Otherwise a dead heir blocks it, and a chain of heirs that each leave early loses track of who has the pieces.
- **The rules do not hold the keepers.** They forget a job when it is final. They log each write, and the ledger folds those leaves into a list, with the job's final record.
  Reading other operators' stored records there would have made the outcome depend on how a replica grouped its entries.
- **So the ledger takes the leaver's word that it has finished.** To check, it would read every retained job of that operator while applying one write. And it would prove
  nothing: a leaver that lies could as well have wiped its disk, and no stake is ever slashed. An honest leaver does not take one replica's word, but k.
- **Heirs hear by heartbeat.** The watch reports changes to jobs, and a final job never changes. A counter in the heartbeat's answer costs nothing, and up to ten seconds.

## What it does not cover

An outsider that inherits a seat and then dies is replaced only by a member of the committee that is still there, or when another keeper leaves. A poll that has already lost
a batch holds its leavers until the retention ends, since a gateway's "gone" is not proof.

## Scrubbing

Version 1 already read its pieces back daily, against a checksum. Now it checks them against the certificate's root, at a bounded rate. Reading the code with a *running* operator in mind
showed a hole: an open file outlives its name, so the operator signed for pieces that were in no folder, and its scrub read them back
from the same handle and found them sound. Each use of a file now first checks that the name still leads to it, at the expected length.
