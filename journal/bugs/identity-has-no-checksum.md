# One flipped bit in a key file gives a node another identity

**Showed.** By reading, after [a misread destroyed pieces](misread-destroys-a-piece.md). With one bit of the seed's digits flipped, `keyfile.Read` returns another key and no error.
What a node then does was not tried.

**Cause.** Any 32 bytes are a seed. The file has the public key too, but as a comment, which is never read.

**Fix.** Open, and not tried. `Read` could compare the key with that comment where there is one, which needs no new format.

**Cost.** None so far.

**Test.** `go test ./internal/sys/keyfile -run TestBugAFlippedBitGivesAnotherIdentity`, expected to fail.
