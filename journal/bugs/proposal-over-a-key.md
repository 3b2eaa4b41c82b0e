# `settings propose` and `ledger reset` wrote over any file, even a key

**Showed.** `settings propose keeper.key` exited with 0, and the keeper's key was gone. `reset plan floor-*.json`, with the plan's name left out, would replace the first floor.

**Cause.** These commands replaced whatever had the name that they were given.

**Fix.** Each replaces only a file of its own kind, and a proposal only if it is unsigned or its number has been used.

**Cost.** A signed proposal must be moved away before another takes its name.

**Test.** `go test ./internal/cli -run 'TestCommandsKeepWhatIsThere|TestAPlanIsNotWrittenOverAFloor'`
