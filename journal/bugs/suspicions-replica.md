# Suspicions about the ledger, and what came of each

**Mended,** each with its test.
- A crash between installing a snapshot and naming its file: [it was deleted](crash-after-install-deletes-snapshot.md).
- Millions of a liar's empty entries, read in one piece at a start: [an entry now has a least size](long-outage-never-ends.md), by which reads are cut too.
- A starved ledger that blames members: [it is booked as an outage](swamped-ledger-blames-members.md).
- The floor's newer slot rots: [each floor is written twice](flipped-bit-lowers-floor.md).
- An operator with a full disk [said that it was ready](ready-with-a-full-disk.md). A founding [left a copy of its seed](founding-seed-left-behind.md). A low [limit on open files](few-files-cut-peers-off.md) was not named.
- The alert for no quorum [was silent](no-quorum-alert-silent.md) with all replicas down. A leaver [rejoined at boot](leaver-rejoins-at-boot.md). An answer was [synced again and not written again](answer-found-and-not-written.md).
- A flood of batches [put off an erasure](batches-put-an-erasure-off.md). A page of batches now ends at its bytes: `TestAPageOfBatchesEndsAtItsBytes`.
- A liar that keeps operators from honest replicas by false addresses: [operators share the mended routes](heartbeats-sent-to-a-false-address.md).
- One replica's word on whether a caller is an operator: a gateway now asks Q, in `gateway/ballots.go`.
- A liar's huge `revision` in a watch: `TestOneReplicaCannotEndAWatchOrMakeItSkipNews`.

**No bug,** by reading unless a run is named.
- *An old build installs a later edition's snapshot, and makes the history's indexes with its old code.* The second edition changes none of those. Its one new index notes how many leaves it covers, and catches up by itself. An edition that does change one must make it again.
- *`Keep` names no seat.* An heir that is given a second seat meanwhile is entrusted again, checks again, and rebuilds the right seat. Until then it is as one wiped disk, which a poll survives.
- *`Hub.Publish` visits every unfiltered watcher.* In one run, 2,000 batches over 200 polls took 0.7 s alone and 1.0 s beside 3,000 such watches. Strangers' watches are bounded by their memory and rate.
- *`hasProved` notes a poll before its proof is made.* Only operators ask for brief watches, and they fetch a proof that is missing.
- *A leader knows a beacon before it logs the draw, and can let those that it dislikes time out.* That is to stop the network for one poll, which one liar can also do after the draw, by dropping dealings.
  It cannot draw again: each try is a poll that fails in public, and a new request that the organiser must choose to pay for. It ends with the bar.
- *A condemned replica needs another restarted; an heir that dies is not replaced.* Nothing is lost in either, and the first says what to do.
- *One wrong clock stops two replicas, or three with one barred,* until it is set. That costs only time, and ledger.md now says so of both.
- *After a reset that lost entries, a liar can show the others a checkpoint of the lost log.* They cannot tell that from a fork, and rightly stop. The runbook says whom to bar.

**A chunk of log was asked for every 400 ms,** so on a slow link the copies piled up. The pause now doubles: `TestASlowSourceIsAskedLessAndLessOften`.
