# The lab could not start many hundreds of operators on far links

**Found by** an independent test of version 4.0.

**Cause.** It asked the ledger about each operator's edition in turn, a round trip each, and gave all of them three minutes. Its error then pointed to a folder that it was about to delete.

**Fix.** It asks about 64 at a time, and each has its own three minutes. The lab's error names `--keep`. That of `devnet`, which keeps its folder, still names it.

**Test.** None in CI, since it takes hundreds of processes. `smoke` with 600 operators at 400 ms, two polls and no faults started in under a minute on a crowded machine, and passed.
