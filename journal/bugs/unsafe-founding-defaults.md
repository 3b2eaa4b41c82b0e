# A network founded with the defaults could be forked by one keeper

**Showed.** `found plan` gave seven keepers 4 signers, set no capacities, and took a public gateway at `http://`, whose voting page anyone on the way could change.

**Cause.** The safe values were only in the runbook's example.

**Fix.** They are [the defaults](../founding-defaults.md).

**Cost.** Of five, six or seven replicas, one fewer may be down. Three keepers must give `--signers`.

**Test.** `go test ./internal/cli -run 'NoOneKeeper|NeedsHTTPS|DefaultCapacities'`.
