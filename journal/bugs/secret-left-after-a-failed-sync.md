# A poll's key file stayed on the disk if its sync had failed

**Showed.** In the outside check, with a committee whose syncs failed for a while. `keys/poll-52.key` was still there 45 s after the last poll had ended, and would have been until a restart.

**Cause.** A file that cannot be synced is shredded, but that takes a sync too. The secret was then overwritten only in the kernel's memory, and the file stayed.
The keyring did not list it, so nothing erased it when the poll ended.

**Fix.** It is listed as a damaged file: no secret to use, and one to erase. An epoch's file that fails so was never registered, and the next try shreds it.

**Cost.** None.

**Test.** `go test ./internal/node/operator/keyring -run TestAPollsSecretIsLeftIfItsSyncFailed`.
