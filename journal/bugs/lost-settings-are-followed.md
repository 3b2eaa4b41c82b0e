# Nodes that had followed a lost change of settings ignored the next

**Showed.** A reset with `--accept-loss` lost settings number 1, and nothing else. No node stopped. The keepers made another number 1, which replaced both gateways. The operators kept to the old ones, and an earlier poll audited as `unavailable`.

**Found by** a tester of operations, in the fourth session.

**Cause.** Operators and gateways follow only a higher number. They stop if the ledger loses a log that they have acted on, but did not count the proof of the settings as one.

**Fix.** Both note that proof's checkpoint as they follow it. Nothing else keeps settings by their number: replicas have them in their state, and clients read them for each call.

**Cost.** Such a reset now stops every operator that had followed the change, until its `log-head` is removed, as after any loss that it has seen.

**Test.** `go test ./internal/node/operator -run TestThoseWhoFollowedAChangeOfSettingsStopIfAResetLosesIt`
