# An operator exited when a loss undid its rejoining, or its raised stake

**Found by.** An independent test of the operator's tools.

**Showed.** With three operators, no poll could then be made.

**Cause.** A rejoiner found its earlier leaving in the log, and [took itself for a leaver](leaver-rejoins-after-a-loss.md). One that could no longer pay for its raise took the refusal for that of a first registration.

**Fix.** An operator notes the epoch with which it rejoins, and obeys no leaving from before that. A raise that cannot be paid is logged, and it serves with the stake that it has.

**Cost.** A `--stake` that is too high stops only an operator that is not registered.

**Test.** `TestAnOperatorServesThoughALossUndoesItsStaking`
