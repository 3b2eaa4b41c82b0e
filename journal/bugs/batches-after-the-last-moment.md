# A gateway went on sending batches that no member would sign

**Showed.** In `rush-4`, 5 of the 44 CPU-seconds after the forced seal went on batches of sealed polls, while their tallies missed the deadline.

**Cause.** Members sign nothing from the close + G. The gateway stopped only at the proof of the seal, which took 10 to 15 s to come.

**Fix.** From the close + G it prepares no batch and asks no member. Its voters still wait for the proof, and a certificate that is complete is still submitted.

**Cost.** None was seen.

**Test.** `go test ./internal/node/gateway/line -run TestBugNoBatchSetsOut`.
