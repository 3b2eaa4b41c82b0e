# `console backup` saved an empty console, and said nothing

**Showed.** With `--dir` mistyped or left out, it exited with 0. The file had no key, and restoring it would have wiped a console.
A damaged console answered `console restore` with "file is not a database".

**Cause.** Opening a console makes it if it is not there. A backup was checked for damage, but not for an account.

**Fix.** The command refuses a console with no account, and a restore refuses such a file. A damaged console says what to move away.
By reading, a full disk during a restore was blamed on the backup; it no longer is.

**Cost.** None.

**Test.** `go test ./internal/cli/... -run 'TestCommandsKeepWhatIsThere|TestAnEmptyConsoleIsNoBackup|TestADamagedConsoleSaysHowToRestoreIt'`
