# A voter of a cancelled poll was told that the network had failed to count them

**Showed.** A voter had the form open when the poll was cancelled, and cast up to 30 s later. The page said that the ballot had come in time and could not be counted, and said so again when the link was opened again.

**Found by** the tester u-clients (its first find).

**Cause.** Gateways take a cancelled poll's ballots until they have its end proved, and then refuse them as after a seal. The clients went by the reason alone.

**Fix.** After `NotCounted` or `TooLate`, the page and `vote` read the poll, and say so if the log shows that it was cancelled. The reason that the libraries give is as it was.

**Cost.** Those two refusals come one read later, or 5 s at most.

**Test.** `go test ./web/browsertest ./internal/cli -run 'TestPages/FailedPoll|TestAVoterIsToldWhy'`. Both fail without the fix.
One case of `TestOddDevicesAndOneLiar` ends its poll by cancelling it. It wanted "This poll has closed", and now wants the cancellation, within the same two minutes.
