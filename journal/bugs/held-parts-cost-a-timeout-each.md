# An audit waited a timeout for each part that was held back

**Found by.** The mending of [an earlier bug](retries-put-off-the-timeout.md), which left it.

**Showed.** Gateways that answer, but hold back proofs or ballots, cost a timeout for every eight proofs or three lots of ballots, and one for each other part.

**Fix.** A record's four kinds of part are fetched together. Once several proofs, or several lots, have been waited for and no byte of any has come, the rest of that kind are reported as unavailable. One part that hangs by itself still costs no others.

To shorten each later wait was rejected, since on a slow link it would give up parts that are coming. A first try failed: it took the bytes of the probe for progress.

**Cost.** Up to three more downloads share the link. Gateways that hold back both the record's parts and the ballots cost a timeout for each of the two.

**Tests.** `TestPartsThatAreHeldBackShareATimeout`, `TestASeriesIsGivenUpOnlyWhenSeveralPartsAreHeldBack`

**Left.** `TestBugHeldBallotsCostAnAuditASecondTimeout` takes 41 s of 20. One wait for both would cost an archive its ballots whenever its proofs were held back.
