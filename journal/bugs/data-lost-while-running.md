# A data folder that was lost under a running operator went unnoticed for half an hour

**Showed.** On real processes. The folders of three signers were removed. For a minute they stayed empty and said that they were ready, and three more lost disks then lost the ballots.

**Found by** the tester of ballots, in the fourth session.

**Cause.** A file's size was looked at only once a round. And damage that a reader reported during a check was forgotten when that check ended.

**Fix.** The store remembers how much of each file it has synced or seen, and compares that whenever it opens one, and every 10 s. A file that is shorter is checked at once, even if it has grown again since. A report of damage now outlasts the check under way.

**Cost.** One `stat` for each poll within its retention, every 10 s. A file that is replaced by one as long is still found only by a reader, or by a later check.

**Test.** `go test ./internal/node/operator/piecestore -run LosesBytes`, and `go test ./internal/node/operator -run LostUnderARunningOperator`. The report during a check has no test.
