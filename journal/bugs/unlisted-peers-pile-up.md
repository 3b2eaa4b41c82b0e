# One failed list of blobs could keep a replica at the gate for good

**Showed.** In the replica's simulation, among five. One peer failed once to list its blobs, and another always did. A replica that had restarted never opened, though three peers were sound.

**Cause.** The gate [does without a peer that fails](peer-that-lists-no-blobs.md), if enough others are open. It counted the first peer among those others, and yet went on ignoring it, which left two.

**Fix.** When the gate decides to do without a peer, it hears again all the others that it was copying from.

**Cost.** None.

**Test.** `go test ./internal/node/ledger/replica/core -run TestAPeerThatOnceFailedToListItsBlobsIsNeverHeardAgain`
