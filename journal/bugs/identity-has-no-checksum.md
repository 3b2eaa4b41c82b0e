# One flipped bit in a key file gave a node another identity

**Showed.** By reading, after [a misread destroyed pieces](misread-destroys-a-piece.md). With one bit of the seed's digits flipped, `keyfile.Read` returned another key and no error.

**Cause.** Any 32 bytes are a seed. The file has the public key too, but as a comment, which was never read.

**Fix.** `Read`, and `connectOrganiser` in JavaScript, refuse a file whose secret is not that of the public key that it names. The format is the same, and a file that names none is read as before.

**Cost.** A flipped bit in the comment also stops the file being read, until the keeper restores it or deletes that line.

**Test.** `go test ./internal/sys/keyfile`: `TestAFlippedBitGivesAnotherIdentity` and `TestAKeyFileNeedsNoPublicKey`.
