# Behind 256 held polls, a lost release was never sent again

**Showed.** A replica asked 600 times for the release of the 257th poll, and never got it. That poll would wait until its time ran out.

**Cause.** The gateway read only the first 256 of the polls that a replica awaited, to bound what it would look up.

**Fix.** It reads them all, and bounds only the look-ups.

**Cost.** None.

**Test.** `go test ./internal/node/gateway -run TestBugALostReleaseIsNeverSentAgainBehind256HeldPolls`
