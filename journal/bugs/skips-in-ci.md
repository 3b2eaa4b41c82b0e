# Tests passed in CI by being skipped

**Showed.** CI had no `promtool`, so no alert was ever tested there. Two tests of an operator's clock skipped on a failed build, another Go or a slow machine.
A dozen more would have skipped for want of Node, a file in `/proc` or some call of the kernel's.

**Cause.** Each test had its own rule, or none.

**Fix.** `bugtest.Lack` and `bugtest.Tool` skip, but fail where `CI=true`. `.ci/run` installs `promtool` and `systemd-analyze`. A failed build, another Go and a file that takes no lease are failures.
`TestNoPieceIsDroppedUntilTheLedgerHasToldTheTime` stops its member while the poll is open, and lets two others end it, so it no longer races the retention; its checks are the same.
`TestAKeyFoundAtTheStartIsNotSynced` writes its file again if the kernel was quicker.

**Cost.** CI installs Debian's `prometheus`, of 19 MB.

**Test.** `CI=true go test ./deploy -run TestAlertsFire`. What still skips: tests under `-short`, which CI also runs without it; those that wait for a flag or for `HEAVY=1`;
the lab's off Linux; and one of the AVX2 code on a processor that has none, where that code never runs.
