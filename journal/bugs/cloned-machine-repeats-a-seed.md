# A cloned machine gave two ballots one seed

**Found by.** [The second review of the cryptography](../cryptography-review-2.md), by reading.

**Showed.** With the random source replayed, as in two copies of a running machine, ballots with other answers or of other voters had one seed. Their ciphertexts then show the difference of the votes, and a challenge of one opens the other.

**Cause.** The seed was the random bytes alone.

**Fix.** Go and JavaScript hash those bytes with the poll, the voter's secret, the ballot that is replaced and the answers. The review took that for a change of format, but no verifier asks how a seed was chosen. Two clones that give the same answers for the same voter make the very same ballot, which shows nothing more.

**Cost.** A few hashes.

**Tests.** `TestAClonedMachineGivesNoTwoBallotsOneSeed`, and a case of that name in `module.test.mjs`
