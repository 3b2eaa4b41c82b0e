# Beside a dead box, one whose syncs took over 3 s let no ballot through

**Found by** an independent test of version 4.0.

**Showed.** One box of four was dead, and another's syncs took 3.5 s. Dealings and shares passed, and polls were sold, but 93 to 100 of 100 voters with tickets were not counted. The results warned. At 2.5 s all were counted.

**Cause.** A box failed its probes once a sync was 3 s old. At W the gateway gives up a store if too few boxes pass theirs, though the signature would have come half a second later. Each retry met the same end.

**Fix.** Only the box can tell a slow disk from one that hangs, so it now goes by its last write: it is stalled once one has taken 3 s longer than that. The first slow write is still given up at W, and the next try gets through. That alone sufficed for ballots at 3.5 and 6 s, but not for shares at 6 s, nor for ballots at 9. A store waits behind one sync and then for its own, and a word is good for 10 s. So:

- A box dates its word after the sync, and keeps the bytes longer by twice its last write's time.
- Gateways and carriers ask again only for the words that aged meanwhile. A carrier used to ask the slow box again too.
- A box whose write took 10 s goes on syncing, and stays unready, until a sync is quicker. No poll is sold on it.

On real processes, twelve voters were then all counted at 3.5 and at 6 s. The slowest waited 7 and 18 s, and the results took 10 and 15.

**Not chosen.** A store that outlives the gateway's verdict that the shard is out would have to keep ballots whose voters were sent elsewhere, and would not help a gateway of 4.0.

**Cost.** A disk that was slow and then hangs is found out after up to 10 s, and not 3. A carrier waits up to 20 s, and not 10, for a needed box that passes its probes. A box whose syncs take 10 s or more counts as down.

**Tests.** `TestABoxWhoseSyncsOutlastWBesideADeadOneTakesBallots` in `gateway/casting`, and `TestBoxesWhoseSyncsOutlastTheirWordsAreNotSoldUntilTheyAreQuicker` in `box`.
