# A lying replica could take any amount of a peer's memory

**Showed.** 250 pushes of a blob, none of them finished, held 2 GiB. Replies with blobs that were never read did the same.

**Cause.** Each request had a bound, and their sum had none.

**Fix.** Each peer has a share: 192 MiB of unfinished pushes, 64 MiB of unread blobs, and 4,096 requests. A sender keeps to 128 MiB by the same measure, so
an honest one waits and is not refused. A list of blobs or a snapshot holds the database open, so a peer has one of each, and a new request ends its last.

**Cost.** Pushes to one slow peer wait once 128 MiB are unanswered. Not measured.

**Test.** `TestALiarsPushesTakeAnyAmountOfMemory` and `TestUnreadBlobsHoldLittleMemory`: `go test ./internal/node/ledger/replica -run Memory`. On real processes, the act `memory` of `dishonest-replica`.
