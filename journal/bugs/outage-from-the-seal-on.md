# An outage from the seal on was blamed on the members

**Showed.** In the simulation, with the keys folders of two replicas of three hung from before the close. No member could have the seal proved, and the poll failed as `DecryptionTimeout`, naming them all.

**Cause.** Nobody is blamed if outages take more than half of the window, which runs from the close. But members can do nothing before the seal, and that may come halfway through.
An outage could so take all the time that they had, and not count. A hung keys folder shows only when there is a leaf to sign, which here was the seal.

**Fix.** From the second edition a poll also fails as `LedgerUnavailable` if one outage took more than half of the time from its seal to its deadline.

**Cost.** A change of the rules. Members that really were dead through such a poll are not named. Several shorter outages after a late seal do not add up for this.

**Test.** `go test ./internal/lab/sim -run TestAnOutageFromTheSealOn`.
