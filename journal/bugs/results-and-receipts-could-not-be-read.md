# Full disks and dead boxes hid results and receipts

**Found by** an independent test of version 4.0. The journal had noted the third, in [edition 5](../edition-5.md). Nothing was lost: each answer came once there was room, or the boxes were back.

| Showed | Cause | Fix |
|---|---|---|
| With every replica full, the organiser of a complete locked poll got no result | The reader first asks for a release. To say that there is none takes a barrier, which a full replica cannot pass | After 4 s the organiser's key opens the lock, and gives the same pad. The commands and `PrivateResult` now have the key from the start |
| A counted voter who ran `vote` again was told that the ballot may yet be lost | A gateway fetches such receipts by `GetFates`, which takes a barrier in an open poll | A gateway whose inquiries get no answer asks `GetReceipt` for a voter whom it knows to be counted. So the page and older programs gain too |
| A complete poll had no result while its shard was down | From edition 5 only boxes have the shares' proofs | `results --without-proofs` and `ResultWithoutProofs` take the signed log's word, and say so in every form |

**What failed.** The gateway first did that only when it was out of touch, by its beats. That passed on simulated time. On real processes that sign was not given, and the voter still got nothing.

**Not chosen.** To fall back on an unproved result by itself would let two lying gateways hold any proofs back. And the console would keep such a report for good, after a brief outage. So it and callbacks still wait. To have every voter's program ask for its receipt in an outage would double the load of a crowd.

**Cost.** An organiser whose gateways take over 4 s to show a release is told that the result is still locked. With full disks, anybody else who asks for a locked result hears nothing, and not `Locked`.

**Measured** three times on real processes, with four keepers and boxes apart: with the shard down, with every replica full, and with both. Plain and wide results took up to 0.3 s. With full disks a locked one took 4.2 s, a repeated vote 1.1 s, and `receipt check` 5 s, for which it awaits the latest checkpoint. A reader who had not waived the proofs was told of that choice after 7 s.

**Open.** A box that restarts while the replicas are full gives no proofs until they have room, since it opens only once Q of them have signed the settings. No fix was tried: it would have to serve reads from a folder that it may not yet store in. `--without-proofs` works meanwhile. By reading, a gateway that restarts then does not know who has voted, so that voter needs `receipt check`. `TestBugBoxesThatRestartBesideFullReplicasGiveNoProofs` is expected to fail.

**Tests.** In `lab/bubble`: `TestFullDisksGiveALockedResultToItsOrganiser`, `TestFullDisksGiveTheReceiptOfACountedBallotThatIsSentAgain` and `TestAResultIsGivenWithoutItsProofsOnlyOnRequestWhileItsBoxesAreDown`. For the module, `TestTheModuleOpensALockThoughNobodySaysWhetherItIsReleased`.
