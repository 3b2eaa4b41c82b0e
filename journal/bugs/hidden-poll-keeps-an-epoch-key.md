# One replica kept an epoch key on the disk by hiding a poll

**Showed.** The replica that a member watched left out a poll that was open for an hour. Ninety seconds later, with epochs of three, the
member still had the key that the poll was drawn with, which also opens every ended poll of that epoch.

**Cause.** The log frees a key only when each of its open polls has an anchor. The member learned of its open polls from the watch alone.

**Fix.** A member that has held an old key for ten seconds asks Q replicas for its open polls, and takes its seat on any that is new to it.

**Cost.** One brief list from each replica, less and less often, while an old key stays. None if it goes in time.

**Test.** `go test ./internal/node/operator -run TestBugAPollThatOneReplicaHides`. Beside it,
`TestOneReplicaCannotKeepAnEndedPollsSecretOnTheDisk` covers a poll that ends while the member is down.
