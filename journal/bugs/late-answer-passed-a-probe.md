# A replica's late answer could pass a probe, and draw a watch away

**Showed.** `TestAStandingWatchLeavesOnlyForAReplicaThatDoesBetter` failed now and then (13 times in 4,800 on a busy machine): with all replicas slow, the watch moved to one that was no better.

**Cause.** `Health.Passes` waited until the probe was answered or late, and then asked whether the peer was suspect. A late answer clears suspicion too.
It also wakes the watch, which could call `Passes` before that probe was marked as over, and so took an answer after 5 s for one in time.

**Fix.** Each probe has a verdict, given once. A late answer still clears suspicion, but does not change the verdict.

**Cost.** None measured. A watch that looks at that very moment now stays until its next look.

**Test.** `go test ./internal/net/hedge -run TestOnlyAnAnswerInTimePassesHoweverLateTheCallerLooks` fails every time without the fix. The test that showed it is unchanged, and passed 20,400 runs.
