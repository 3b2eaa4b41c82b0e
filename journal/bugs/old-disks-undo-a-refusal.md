# A payment was made after Q replicas had signed that it never would be

**Showed.** A transfer was refused as `InsufficientFunds`, with Q signatures. Every replica's data folder was then put back from a copy that was seconds old. The ledger
started as if nothing had happened, the payer was funded, and a copy of the refused transfer was made. A lone replica that is restored from a backup is enough.

**Cause.** A remembered refusal adds no leaf, and nor does the time that makes a write expire. The floor was written only when the log grew, so it did not show that those entries were lost.

**Fix.** Before a replica signs a refusal, its floor notes the last entry that it has applied. The gate already opens on no log that ends before that entry, so such a ledger now waits for a reset,
as it does when it has lost a payment.

**Cost.** A signed refusal waits 25 ms for a write of the floor that is coming anyway, and then makes one. Strangers can so cause up to 40 syncs a second.
The entry's number alone did not cover [a liar and a lost disk](new-disk-undoes-a-refusal.md).
A reset [forgot them too](reset-forgets-refusals.md).

**Test.** `go test ./internal/node/ledger -run TestOldDisksDoNotUndoASignedRefusal`.
