# A few false ballots held a seal after the crowd had gone

**Partly mended.** It costs only time.

**Showed.** In `crush` at two thirds of its size, the last sound ballot was counted 8 s before the seal. In between, only voters with false proofs were answered.

**Cause.** A voter whom one gateway refuses asks at once at all the others. Each of those gave a whole new pause, so the voter went to the back up to three times.

**Fix.** A voter who asks again early keeps the end of their pause. In two runs after that, the gap was 5 and 8 s. What filled the second was not examined. Such a voter still waits for the longest of their pauses, and a sound one only for the shortest.

That wait is the rest of the gap, by reading: each gateway awaits the voter until it has seen the proof fail, and their pause was sized for a crowd that has gone. `TestBugAFalseBallotsPauseOutlastsTheCrowd` shows it. To have refused voters ask each second would end it, but a crowd's load would then grow with its size again, which once lost voters. To take another gateway's word for a false proof would let one liar drop a voter unwarned.

**Test.** `go test ./internal/node/gateway/awaited -run TestAVoterWhoAsksAgainEarlyKeepsTheirPlace`.
