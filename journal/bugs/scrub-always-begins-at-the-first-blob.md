# A replica that often restarted never checked its last blobs

**Showed.** By reading. At 8 MiB a second, 100 GB of blobs take over three hours to read, and a replica that always restarted sooner would never find damage in the last of them.

**Cause.** Each scrub went through the index from its first hash.

**Fix.** It begins at a random hash and goes round. The database and the snapshot are still read first, and from their beginnings.

**Cost.** None.

**Test.** `go test ./internal/node/ledger/replica -run TestScrubsOfBlobsBeginAnywhere`.
