# After a full disk an operator never renewed its key again

**Showed.** The disk was full when a renewal was due. Fifteen epochs after there was room again, the old key was still registered and on the
disk.

**Cause.** The failed try left an empty file, because cleaning up began by writing zeros to it. Every later try refused to replace that
file.

**Fix.** Shredding overwrites only the bytes that a file has, so it needs no room. And a try takes over what an earlier one left: it uses a
whole key, and shreds anything less.

**Cost.** None.

**Test.** `go test ./internal/node/operator -run 'TestKeysAreRenewedAgainAfterAFullDisk|TestBugAnOperatorRenewsItsKeyOnce'`, and
`TestWhatAFailedTryLeftDoesNotStopTheNext` in keyring.
