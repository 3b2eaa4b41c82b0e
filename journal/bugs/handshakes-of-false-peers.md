# Anybody could skip the queue of handshakes

**Showed.** A stranger gave the name "peer" in 1,000 handshakes in a row, and none waited its turn.

**Cause.** A peer's key is known only after its handshake, so [the queue](operators-keep-a-slow-ledger-down.md) took the caller's word.
Up to 2,000 such handshakes a second would crowd the replica, while those of operators waited for it to have room.

**Fix.** Only 64 a second are taken at their word, and 8 from one address, with five seconds' worth at once. The rest wait like any other.

**Cost.** A peer that shares its address with such a stranger waits in the queue too. An address that has made none lately is always let past once.

**Test.** `go test ./internal/net/transport -run TestOnlyAFewHandshakes`.
