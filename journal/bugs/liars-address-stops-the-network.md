# A liar's address stopped the network, through the bar and the reset

**Showed.** One replica advertised an address of 20,000 letters for a few seconds. After that no honest replica could open a stream to another.
A short one with the byte 0xff made `GetStatus` fail everywhere.

**Cause.** A peer's word on its own address was saved unchecked, loaded again even if it was barred, and repeated in every stream's headers and every status.

**Fix.** An address is taken only if it is printable ASCII of at most 259 bytes: when it is heard, when it is loaded, and when it is hearsay. A barred replica's saved
address is not loaded. The text of a peer's refusal, which can reach a status too, is quoted.

**Cost.** None.

**Test.** `go test ./internal/node/ledger -run TestBugALiarsAddress` runs `TestALiarsAddressOutlastsTheBarAndTheReset` and `TestALiarsAddressBreaksGetStatusForGood`.
`TestOnlyPlainAddressesAreKept`, in `replica/peer`, covers a database that already has a bad one.
