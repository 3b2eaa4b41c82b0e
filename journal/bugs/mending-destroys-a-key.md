# Mending a key file on a failing disk destroyed a sound key

**Showed.** By reading, and then in a test. While a disk's reads and syncs failed for a moment, the check of each heartbeat overwrote every secret in the keys folder with zeros.
A member that stopped before the next check had lost its epoch keys and its polls' secrets, though every file had been sound. A power cut during that check would do the same with failing reads alone.

**Cause.** A secret that could not be read twice running counted as damaged. Its file was shredded, and only then made anew.

**Fix.** Mending never shreds. It writes each byte where it belongs, so a sound file stays sound whatever fails meanwhile. The answers are synced before the secret is written,
so no crash leaves a secret that would answer another total. A file that has gone is written in the same way, so there is one way of mending where there were two.

**Cost.** One more sync for a file that is mended. A real power cut was not tried.

**Test.** `go test ./internal/node/operator/keyring -run 'DestroysASoundKey|OnlyOnceItsAnswersAreSynced'`.
