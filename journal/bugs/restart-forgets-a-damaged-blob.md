# A replica counted a blob as held that it could not read

**Showed.** By reading, and then in tests. A replica that had found a blob damaged, and restarted before it had another copy, passed the gate without one, with `missing_blobs` at 0.
A blob whose file did not open was never fetched again. And if its file seemed gone for a moment, the blob was dropped from the index, which on a lone replica lost it.

**Cause.** Failed reads had three cures: a note in memory, none, and forgetting the blob.

**Fix.** There is one. The blob's entry in the index is marked as unread, until a read succeeds or a new copy replaces it. Running out of file descriptors marks nothing.

**Cost.** A marked entry is one byte longer. Earlier versions ignore that byte.

**Test.** `go test ./internal/node/ledger/replica -run 'RemembersThatABlob|FileDoesNotOpen|SeemsGone'`.
