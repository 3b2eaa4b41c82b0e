# One stranger's calls for missing blobs make every download wait

**Found by.** An independent test of version 4.0, on real processes.

**Showed.** One address kept 200 calls of `GetBlobs` open at each gateway, each with an open poll and a random hash. That is 20 calls a second, and none was refused. An audit of three ballots took 2.8 to 7.6 s, in place of 0.1.

**Cause.** A box waits 2 s for a hash that it does not know, and the gateway waits for the boxes inside its lane of 64 downloads. The lane shares out turns, and not time.

**Fix.** No caller gets a place while they hold as many as are free. The lane is twice as wide, so one alone has as many as before. The gateway's lanes for costly calls and for ballots had the same fault, and have the same rule.

| Weighed | Why not |
|---|---|
| Wait for the boxes outside the lane | The stranger's calls would fill what the boxes allow the gateway, and they cannot tell its callers apart |
| A fixed share for each caller | A few addresses would fill the lane again |

**Cost.** Many callers together can have twice as many calls at the keepers. A stranger with over a hundred addresses can still fill the lane, and one who shares a caller's address shares their places.

**Tests.** `TestAStrangersMissingBlobsMakeNoOtherDownloadWait` and `TestAFewCallersCannotFillASparingLane`.
