# Full disks and dead boxes hide results and receipts

**Found by.** An independent test of version 4.0 found the first two. The journal had noted the others, under [full disks](../parties.md#full-disks) and in [edition 5](../edition-5.md).

**Open.** No fix has been tried. The causes of the first two are by reading. Nothing is lost: each answer is given once there is room, or the boxes are back.

| Showed | Cause | What might mend it | Test |
|---|---|---|---|
| With every replica full, the organiser of a complete locked poll gets no result | `padOf` first asks for a release. To say that there is none takes a barrier, which a full replica cannot pass | Given the organiser's key, open the lock without that answer | `TestBugFullDisksHideALockedResultFromItsOrganiser` |
| A counted voter who runs `vote` again is told that the ballot may yet be lost | It only casts the saved ballot again, and never asks for the receipt, which full replicas do give | Ask for that too, and take it if it has the saved ballot's digest | `TestBugFullDisksGiveNoReceiptForACountedBallotThatIsSentAgain` |
| A replica does not start on a full disk. Replicas fill together, so restarts can leave none | Opening the database writes out its log, and only a running replica waits for room | Keep a file of ballast, and free it at such a start. The test's disk would then have to give that room back | `TestBugAReplicaCannotStartOnAFullDisk` |
| A complete poll has no result while its shard is down. If the boxes are wiped, that lasts until the retention ends | From edition 5 only boxes have the shares' proofs, and a reader takes no result without them | Keep the proofs at the replicas too. Giving the result unproved would let any gateway hold them back | `TestBugACompletePollHasNoResultWhileItsBoxesAreDown` |
