# One failed read lost a lone replica's blob

**Showed.** A read of a confirmed blob failed once. The blob was then "not found", after a restart too, though its bytes were sound.

**Cause.** The read's error was dropped, the short result was taken for damage, and the blob left the index.

**Fix.** A bad read is tried again. A blob that cannot be read stays in the index, at any size of network: it counts as missing, so it is fetched again, and only the new
copy replaces it. A sweep keeps its segment meanwhile.

**Cost.** A second read of what is damaged.

**Test.** `go test ./internal/node/ledger/replica -run TestOneFailedReadLosesALoneReplicasBlob`, which now also fails ten reads in a row.
