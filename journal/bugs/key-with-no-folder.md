# A key from a pipe, or in a folder that cannot be written, could no longer pay

**Showed.** `transfer --key /proc/self/fd/0` said that its payment could not be saved. Version 2.0 paid.

**Cause.** The fix for [paying twice](commands-paid-twice.md) saved the payment only beside the key, unless `--payments` was given.

**Fix.** It is saved beside the key's real file if that can be done, and otherwise in `quorumglass/payments` in the user's settings folder. Every run
looks in both.

**Cost.** With neither folder the command still needs `--payments`.

**Test.** `go test ./internal/cli -run TestAKeyWithNoFolderPaysOnce`
