# A new genesis file had only the first gateway's eras

**Found by.** An independent reading of the journal.

**Showed.** `genesis fetch` into a new file, with a first gateway that offered no eras, wrote a file that knew of no reset. An offline check of a lost receipt would then pass.

**Cause.** Only an existing file was given every gateway's records.

**Fix.** Both are. A gateway that hangs is waited for 5 s, and no longer for the whole timeout.

**Test.** The test of a reset with loss in `internal/cli/loss_test.go`.
