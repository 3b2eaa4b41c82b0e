# The alert for no quorum did not fire when every replica was down

**Showed.** With all replicas down only the warning `NodeDown` fired, and a critical `LedgerHasNoQuorum` that was firing resolved.

**Cause.** The rule was `max(ready) == 0`. A replica that is down has no series, so there was nothing to compare.

**Fix.** It fires if any replica was seen in the last week and none is ready now. An operator's own Prometheus, which sees no replica, stays quiet.

**Cost.** The rule reads a week of one series for each replica. It [once lapsed after that week](no-quorum-alert-lapses.md).

**Test.** `go test ./deploy -run TestAlertsFire`, which runs `promtool test rules`, and skips where that is not installed. With promtool 2.42 it fails on the old rule and passes on the new.
