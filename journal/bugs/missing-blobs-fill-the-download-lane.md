# One stranger's calls for missing blobs make every download wait

**Found by.** An independent test of version 4.0, on real processes.

**Showed.** One address kept 200 calls of `GetBlobs` open at each gateway, each with an open poll and a random hash. That is 20 calls a second, and none was refused. An audit of three ballots took 2.8 to 7.6 s, in place of 0.1.

**Cause.** A box waits 2 s for a hash that it does not know, and the gateway waits for the boxes inside its lane of 64 downloads. The lane shares out turns, and not time.

**Open.** No fix has been tried. `GetBlobs` and `GetSlices` could wait for the boxes outside the lane, or no caller could be let hold all of its places.

**Test.** `TestBugAStrangersMissingBlobsMakeEveryDownloadWait`, which is expected to fail.
