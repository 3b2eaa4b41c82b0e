# A member went on signing with a key that its next start would give up

**Showed.** By reading, and then in a test. One wrong bit in an answer or in the free room of a key file, which is 99% of an epoch key's, condemns the key at the next start.
A running member did not notice it, though it had the key in memory, and went on signing ballots. Nor did it notice an older copy of the file, which lacks the totals that it has answered since.
A poll's file that was damaged there also kept the epoch key from being erased.

**Cause.** The check before each signature, and with each heartbeat, compared only the secret and the file's length.

**Fix.** It compares the rest too, and writes that again from memory. It does so in place, so a misread or a crash cannot cost the secret. The secret's own mending [does so too](mending-destroys-a-key.md).

**Cost.** 16 KB more are read for each batch, from the kernel's cache. Damage that the cache hides, or that comes while the operator is stopped, still costs the key.

**Test.** `go test ./internal/node/operator/keyring -run TestAKeyThatWouldNotSurviveARestartIsCalledSecure`.
