# An outage from the seal on was blamed on the members

**Showed.** In the simulation, with the keys folders of two replicas of three hung from before the close. No member could have the seal proved, and the poll failed as `DecryptionTimeout`, naming them all.

**Cause.** Nobody is blamed if outages take more than half of the window, which runs from the close. But members can do nothing before the seal, and that may come halfway through.
An outage could so take all the time that they had, and not count. A hung keys folder shows only when there is a leaf to sign, which here was the seal.

**Fix.** From the second edition a poll also fails as `LedgerUnavailable` if outages took more than half of the time from its seal to its deadline.
The first fix saw only a single gap in the log. [A review](review-2-sim.md) had every member named again, by two shorter outages and by a lone replica's cut. Now half of the wait for the seal is booked as lost when any outage is.

**Cost.** A change of the rules. Members that really were dead through such a poll are not named.

**Test.** `go test ./internal/lab/sim -run 'TestAnOutageFromTheSealOn|TestNoKindOfOutage'`.
