# A moved network that was killed as it opened stayed closed

**Found by.** An adversarial review of the gate, on real processes.

**Showed.** All three replicas were copied, opened, and were killed once the first had dropped its mark. They did not open again.

**Cause.** Each drops its mark when it has signed. Two copies beside an original are also how two separate restores look.

**Fix.** The move now has two steps. Before a peer hears of its first vote, a replica notes that this very mark and this very data have been through the gate. From then on it counts as no blank disk, as was already so while it ran. Nobody signs before a majority has voted. So at any moment either all are marked, or a majority has the note.
The note is void once either folder is replaced or dated back, or the keeper touches the mark. To go by the vote's term alone needs no file, but a later backup, copied over an earlier one, would then pass for a vote.

**Cost.** One synced file at a copy's first vote.

**Test.** `TestAMovedNetworkThatIsKilledAsItOpensOpensAgain`, which plays the opening and the kill where the expected failure only set the marks. `TestAnOpeningExcusesOnlyTheFilesThatWentThroughIt`.
