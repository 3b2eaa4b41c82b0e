# For a mistyped folder, `found join` told every keeper to empty their keys

**Showed.** A wrong folder, a wrong `--number` and a data folder that could not be made each gave the hint "all keepers must start again, with empty keys and data folders".
It was given also on a machine whose replica had founded a network. In each case the same command, put right, went on.

**Cause.** One hint served for every error but one.

**Fix.** The hint says to check the folders, flags and files and run again, and to start afresh only if a card or a deal is still blamed.

**Cost.** None.

**Test.** `go test ./internal/cli -run TestScripts/mistakes`
