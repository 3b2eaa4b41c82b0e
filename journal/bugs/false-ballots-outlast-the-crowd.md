# A few false ballots held a seal after the crowd had gone

**Showed.** In `crush` at two thirds of its size, the last sound ballot was counted 8 s before the seal. In between, only voters with false proofs were answered.

**Cause.** A voter whom one gateway refuses asks at once at all the others. Each of those gave a whole new pause, so the voter went to the back up to three times.

**Fix.** A voter who asks again early keeps the end of their pause. In the one run after that, the gap was 5 s. Such a voter still waits for the longest of their pauses, and a sound one only for the shortest.

**Test.** `go test ./internal/node/gateway/awaited -run TestAVoterWhoAsksAgainEarlyKeepsTheirPlace`.
