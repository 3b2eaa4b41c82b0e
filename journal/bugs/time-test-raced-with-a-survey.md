# A test that one replica's word does not tell the time failed now and then

**Showed.** `TestTimeIsNotKnownOnOneReplicasWord` failed 170 times in at most 19,200 on a busy machine.

**Cause.** Its client followed the leader, and such a client asks all the replicas for the time in the background. If two had answered before the test looked, the time was known, and rightly.

**Fix.** The test's client does not follow the leader. The demands are the same, and now only `LearnTime` can meet the second. It then passed 10,000 runs.

**Cost.** None.

**Test.** `go test ./internal/net/ledgerclient -run TestTimeIsNotKnownOnOneReplicasWord -count 1000`.
