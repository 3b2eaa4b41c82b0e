# A gate copied back the blobs that its replica had swept

**Showed.** In [the soak with seed 208368124](replicas-grow-in-the-soak.md). All three replicas were killed 15 s after a wipe, took 6.7 s to serve, and lost 38 owed ballots.

**Cause.** The history has each folder's size every second. A replica with a sound disk took up to 2.7 s to answer at all, which is not explained, and then grew by 167 MB in 4 s at its gate, while the ledger waited for it.
A gate copied every blob that a peer held, even one that only awaited that peer's next sweep. And each copy began a new lifetime of over ten minutes, as did each blob that a sweep moved to free a segment.
So dead blobs went back and forth between replicas.

**Wrong guesses.** That the gate waited for the wiped replica: the other two opened before it did. That a start is wasteful: under the soak's load, with folders of under 50 MB, three restarts of all three went so.

| Seconds from exec until the last replica has | First | Second | Third |
|---|--:|--:|--:|
| read its keys | 0.05 | 0.06 | 0.09 |
| read its data folder | 0.23 | 0.17 | 0.22 |
| connected, polled, compared blobs and opened | 0.36 | 0.28 | 0.32 |
| a leader | 0.38 | 0.29 | 0.34 |
| an open box | 0.42 | 0.32 | 0.39 |

**Fix.** A list leaves out what the lister's next sweep would drop: a blob that its state does not keep, and whose date its log has passed.
A list also gives each blob's date, and a copy takes the latest that any polled peer gives, with no date counting as latest. So a liar cannot shorten a blob's life, nor lengthen it beyond what a sweep would give. A blob that is moved keeps its date.

One soak of each on four cores, sampled once a second. The two changes were not soaked apart, and the wipe struck another replica the second time.

| | Before | After |
|---|--:|--:|
| All three killed: seconds until each is open | 6.8, 7.3, 9.5 | 1.1, 1.8, 2.0 (all under 1.0 by their logs) |
| Three late wipes: seconds until open | 27.8, 19.0, 18.2 | 9.1, 8.7, 10.7 |
| Owed ballots lost | 38 | 0 |
| A replica's disk, bytes for each poll | 95,534 | 61,137 |
| The checker | 19 violations | passes |

The second build had cgo, and the first did not. Pebble's memory is then outside the heap, so that run says nothing of a replica's heap.

**Not built.** To open before the blobs are copied would let one old disk after another wear their copies away. To remember what was swept would need a new stored record, and a rollback could hide a blob that was put again.

**Cost.** Eight more bytes for each blob in a list. Peers of version 2 give the old list, whose blobs have no dates.

**Test.** `go test ./internal/node/ledger/replica -run 'AGateCopies|ACopyLasts|KeepsItsDate'`. `HEAVY=1 go test -timeout 1h ./cmd/quorumglass-lab -run TestASlowRestartLosesVotersInTheSoak` plays the soak.
