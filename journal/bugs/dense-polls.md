# Wordless polls stopped every watch, list and repair

**Showed.** A hundred polls of 256 empty questions each, which any account can buy, stopped every gateway's watch and every member's list of its polls, for good.

**Cause.** A reader refuses a message that takes far more memory than its length. A replica cut its messages only by count and bytes, so an honest reply was
refused, and asked for again.

**Fix.** A replica measures each page of polls and each message of a watch as its reader will (`wire.Fitting`), and sends fewer if it must.
`ListBatches` had no bound in bytes, and 500 full batches with proofs came near the limit of a message. It now ends at 2 MiB, like the other pages.

**Cost.** A message with several polls is encoded once more. Not measured.

**Test.** `TestDensePollsStopEveryWatchForGood`, `TestDensePollsMakeListsUnreadable`, `TestPagesOfDensePollsLeaveNoneOut` and `TestAPageOfBatchesEndsAtItsBytes`:
`go test ./internal/node/ledger -run 'Dense|PageOfBatches'`. A request whose close, two seconds off, has passed on a crowded machine is now made again.
