# One flipped bit in a lone box failed a poll that had receipts

**Found by** [the last checks of version 4.0](../final-checks-4.md), whose script for flipped bits hit a dealing.

**Showed.** With one keeper, a bit flipped in the box's only copy of a dealing, and the poll failed as `LedgerUnavailable`. So it does for a bit in a ballot.

**Cause.** A box mends damage from its peers, and this one has none.

**Fix.** Each part of a record has a CRC-32C, which shows which bit has flipped if only one has. A box with no peers flips it back, checks the bytes against the hashes in their row, and writes a new copy. The format is unchanged, so old folders gain too.

**Not chosen.** A second copy on the same disk would also outlast a bad sector. But it doubles what a lone keeper writes, and would be needed for every ballot too.

**Cost.** None while nothing is damaged. Worse damage to the only copy still fails the poll, and names nobody: one keeper is allowed no loss.

**Test.** `TestALoneBoxMendsFlippedBitsInItsOnlyCopies`.
