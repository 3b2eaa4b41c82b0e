# The alert for no quorum lapsed after a week with no replica

**Showed.** By reading, and then with promtool: on the eighth day with every replica down, `LedgerHasNoQuorum` had resolved.

**Cause.** The rule knew that there should be replicas only from a week of their series.

**Fix.** It also counts its own `ALERTS` series, so once raised it lasts until a replica is ready.

**Cost.** If Prometheus itself is down for over five minutes after that week, it still forgets, and only `NodeDown` is left.

**Test.** `go test ./deploy -run TestAlertsFire`, which skips without promtool. With 2.42, `long_outage_test.yml` fails on the old rule and passes on the new.
