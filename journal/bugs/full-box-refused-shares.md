# A nearly full box refused shares, and a poll failed

**Found by** the script of [an older bug](reserve-blocks-the-total.md), on the final build of version 4. It is a regression.

**Showed.** At 3 of 4, with one disk 96% full and another keeper stopped, a poll with 30 receipts failed as `LedgerUnavailable`. Version 3.1 completes it.

**Cause.** Shares moved from the replicas to the boxes, and were given the limit of ciphertexts: half of the disk's reserve. A box can do without ciphertexts, by borrowing them, but Q boxes must sync each share. The test of this had its disk two thirds of the way up the reserve.

**Fix.** Shares may use all but a sixteenth of the reserve. In 3.1 the replica, for which the reserve is kept, stored them with no limit. The last sixteenth is for its log, without which no poll ends.

**Test.** `TestABoxWithNoRoomForCiphertextsStillTakesShares` in internal/node/box.
