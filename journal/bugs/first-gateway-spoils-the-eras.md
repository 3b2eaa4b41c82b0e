# The first gateway could keep `genesis fetch` from adding an era

**Showed.** Just after a handover, the outside check's `genesis fetch` said that its file exists already. We infer that its first gateway had yet to learn of the era.

**Fix.** To update a file, it asks every gateway. At first it checked only the others' records, so a malformed one from the first still failed the command. Now it passes over any gateway's.

**Left.** A gateway that hangs costs an update the whole timeout. A new file has only the first gateway's eras, until the command is run again.

**Test.** `TestNoPassOutlivesAResetWithLoss` in `cli`.
