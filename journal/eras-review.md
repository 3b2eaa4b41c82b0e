# A review of eras, resets, handovers and the quiet upgrade

**The question.** Version 3 lets a replica leave its floor, and lets every follower change whom it believes. Can that fork the log, lose what was confirmed, mislead a follower or leave a network stuck, within SECURITY.md's bounds?
The reviewer wrote none of it, and had half an hour. It found no fork and no second total.

## Mended

Each test failed before its mend.

| Finding | Cause | Mend | Test |
|---|---|---|---|
| A genesis file with a loss by past keepers moved a node that knew a later era, and its saved records were overwritten. At such a loss an operator erases every secret. `genesis fetch` can get that file from a lying gateway | the file's records, which its id does not cover, were taken before the node's own | its own come first | `TestAGenesisFileWithPastKeepersLossMovesNoNodeThatKnowsBetter` |
| A chain could not read its own records again, so every replica would call `eras.json` damaged and not start. It took two charters that were never cosigned, or one that a later loss took away | a missing link holds only just after the record that lacks it, and was listed last, by time | records are listed in the order in which they were taken | `TestRecordsRestoreTwoChartersThatWereNeverCosigned`, `TestRecordsRestoreALinkThatALaterLossTookAway` |
| The same, at the 257th record | the bound was on a list's length | it is on the false records that are checked, in Go and both JavaScript followers | `TestRecordsRestoreAnyNumberOfEras`, and the vector "a long list" |
| Past keepers could keep a missing link out with 64 false eras. A replica with such a gap takes the next handover for a loss, and sets its database aside | links counted as bypassed eras | they do not | `TestPastKeepersCannotCrowdOutAMissingLink` |
| A second loss gave a lost roll's number out again, which is what once turned 5–0 into 2–3. It took a first charter that was dated ahead, and a second before the clock had passed that | the second was dated 1 ms after the first | it is dated after every number that the reported floors leave room for | `TestALossAfterOneThatWasDatedAheadReusesNoNumber` |
| After a handover, a reset from the offline copies refused the newcomer's floor, and told it to copy a file that no replica had | those copies are made before the record, and replicas ignored the genesis file's records | the reset and a starting replica take them, after their own | `TestAResetWithOfflineKeysGoesByTheErasOfTheGenesisFile`, `TestAReplicaLearnsOfAnEraFromItsGenesisFile` |

Listing links newest first, as their author proposed, would have mended only the first of the two lists.

## Mended later

**A loss that Q keepers signed may never be logged.** If the copy has a handover whose record nobody gives, `apply` counts the old roster's signatures, and the ledger counts the new one's. With the leaver among just Q signers, the floors move and the replicas wait for ever.
Such a plan also seats the leaver again. The ledger's check must stay, or past keepers could reset it. The mend is for a plan to name the roster at its copy's end, which changes a signed file. A second plan, with the latest genesis and every keeper's signature, brought the network back in one trial. 
The plan now has that roster, found as the ledger finds it, and `apply` moves no floor until Q of it have signed. `TestALossWaitsForTheKeepersOfAHandoverThatOnlyItsCopyHas`.

**Q past keepers can forge a receipt that `receipt check` passes,** even with the latest genesis. SECURITY.md said that they fool only a client that knows no later era.
Refusing eras that the log never had would stop this test, but not Q old replica keys, which can sign any small log of a true era. The check should say what it takes on trust, as the audit of an archive does. 
Both are done. No offline check can do more: a receipt is made before the next era, so it cannot have a proof that ties it to that. `TestPastKeepersCannotPassOffAReceiptAsThePresentOnes`.

## Tried, and sound

| Case | Test |
|---|---|
| Through a gateway, a refused payment is not made after a loss from a copy that could afford it | `TestAPaymentThatWasRefusedIsNotMadeAfterALoss` |
| Through a gateway, a watch that resumes from a lost revision gets the failed poll | `TestAWatchThatResumesAtAGatewayIsToldOfThePollsThatALossFailed` |
| After a loss from four seats to three, an older poll passes the full audit, and a new one completes | `TestALossThatDropsASeatKeepsOlderPollsBallots` |
| The same after a loss, a handover, and a second loss from a copy before that handover | `TestALossTakesAwayAHandoverThatFollowedALoss` |

## Read, and found sound

- **Era and floor.** The floor is staged under the era's id, one file decides, and `Open` finishes the move. A stale stage is overwritten. The database goes before the record comes, so a crash between leaves an empty replica behind its old floor.
- **Cosigning.** A head is marked only in the replica's own era, or at its handover's leaf, which is the last of its entry. A charter is applied in a run of its own, so no verdict crosses it.
- **The gate.** It is unchanged. A reset without loss keeps every head, and whoever does not vouch counts as blank.
- **Quiet.** The leader filters ticks and forwarded commands alike, and the folder's stamp rises before the entry is stored.
- **Second totals.** A loss fails every open poll before deadlines fire, and an operator whose key names a later loss than its records waits.
- **Signatures.** Checkpoints, snapshots, peers' requests and `Ready` bind the era. Beats and bundles do not. But a loss ends every poll that they could name, and a handover keeps the log.
- **`was_reset`** is not dead in the replica: it answers from the last loss's time, for version 2's callers. None of our clients asks.

## Seen only by reading

- Since mended: a replica took the latest known era before its own for the one that it follows, so a bypassed era sent it to the wrong replicas for blobs.
- Since mended: a newcomer started from era 0, though its charter's file has the records. Past keepers and one lying peer could have seated it in a false era.
- A loss keeps the copy's boxes if their keepers are still seated. So it brings back a box key that a lost handover had replaced.
- If all the floors are restored, none bounds the lost numbers, and a first loss that was dated ahead can still have them reused.

Not read: how the bundler stores ballots again at a handover, the boxes' copying, the console, and how the upgrade rewrites open polls.
