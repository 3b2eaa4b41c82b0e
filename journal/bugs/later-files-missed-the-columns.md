# Later files were read by outdated columns, or by none

- **Found by** an independent test of the clients.
- **How it showed.** After `roll update --weight-column votes`, `roll add` weighed newcomers by shares, and 5 beat 12. `poll issue` put a latecomer of North in no group.
- **Cause.** Only `roll create` noted how its file was read.
- **Fix.** `poll create` and each `roll update` note it too, and the register file carries it. `poll issue` follows it, and refuses a file with no groups for a poll that has some.
- **Cost.** Latecomers in no group take `--group-column none`.
- **Test.** `TestNewcomersAreReadAsTheLatestWholeRollWas` and `TestAPollsLatecomersAreReadAsItsRollWas`.
