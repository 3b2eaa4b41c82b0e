# A batch that took over 30 s to reach its members was sent again for ever

**Showed.** On real processes, with 400 kbit/s to each member and no fault. 188 of 200 voters in line were `NotCounted` after five minutes, while the members were sent 45 times the ballots' size.

**Found by** the tester of ballots, in the fourth session.

**Cause.** A gateway gave up each call to a member after 30 s, however well its bytes were moving, and then sent the same batch again.

**Fix.** A call lasts for as long as its batch lacks signatures, up to five minutes. A stream loses no call without breaking, so a second sending gains nothing. One that is no longer needed still ends at 30 s.

**Cost.** A member that hangs is shunned for a failure later than it was. A frame still had to pass within a minute, which [was mended next](full-batches-share-a-link.md).

**Test.** `go test ./internal/node/gateway -run TestBugABatchOnASlowLinkIsSentAgainForEver`.
