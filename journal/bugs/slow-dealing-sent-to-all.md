# A slow dealing was uploaded to every replica at once

**Showed.** With seven replicas and uplinks of 160 kbit/s, no dealing was accepted in a key window of two minutes, and `KeyGenTimeout` named all eleven members. One copy, of 465 KB, takes 24 s.

**Found by** the tester b-ledger, attacking [the fix of slow dealings](slow-dealing-sent-for-ever.md).

**Cause.** A replica's probe waits behind the upload, so it looks paused, and the next is asked. The copies share the link and all end together.

**Fix.** No further replica is asked while n − Q + 1 have asked for the body and not answered. One of so many is sound, or the ledger could take no write. A replica that is dead or paused beforehand never asks, and does not count.
The same case then had its key within 100 s. The simulation has no bandwidth, and is unchanged.

**Left.** A member cannot tell its own slow link from a replica that pauses, so a dealing still goes three times at 5 of 7, and twice at 2 of 3. Downloads are not limited.

**Cost.** If n − Q + 1 replicas are all cut off from one member in the middle of its upload, it waits until a connection fails, which takes up to 30 s.

**Test.** `go test ./internal/net/hedge -run AsCopies`
