# A poll with lost ballots kept its other pieces past its retention

**Showed.** By reading, and then in a test of the repairer's plan. With a minute of retention left, the next check came after 16 to 28 minutes. It cost only room on the disk.

**Found by** [the third round's breaker](review-3-break-operator.md).

**Cause.** [A check that leaves pieces missing](repair-put-off-by-gone.md) was repeated ever more slowly, whatever was left of the retention.

**Fix.** Such a check is repeated when the retention ends, if that is sooner. Since that time is one replica's word, it is never within 2 s.

**Cost.** None. A check that fails for another reason, such as an outage, is still repeated at the retry's pace.

**Test.** `go test ./internal/node/operator -run PastItsRetention`. It was not staged on real processes, where the retries take half an hour to become that slow.
