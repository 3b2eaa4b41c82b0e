# Small batches took the processors that the tallies needed

**Showed.** In `rush-4` some 2,300 batches were made, most of two or three ballots, and often under 1,700 of the 1,800 anchors that the tallies need. Polls failed for too few ballots while long lines were served.

**Cause.** A starved gateway still had four batches under way, however small. Its look-ups grew with the number of polls. And it logged a count of each line that a seal had cut off, just as the tallies began.

**Fix.** While it is starved and has 64 polls or more, an open poll's batch waits until it has 32 ballots, or its voters have waited 90 s all together, or the first 20 s.
After the close, a poll that lacks its minimum goes first. Look-ups keep to 100 a second. The counts wait until the polls' deadline, or a minute.

**Cost.** In such an overload a receipt can take 20 s more, and more ballots are in line at the close. A gateway that stops before it has logged its counts leaves them unknown.

**Test.** `go test ./internal/node/gateway/line -run 'SmallBatch|LacksItsMinimum|LookUpsDoNotGrow'`. That the counts wait has no test.
