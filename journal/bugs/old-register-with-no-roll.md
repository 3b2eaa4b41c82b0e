# An old register of a poll that began with no voters gave out a pass again

**Showed.** With an earlier copy of the register put back, `poll issue --voters 1` wrote the pass that the last voter had been given.

**Cause.** The network counts no numbers for such a poll, whose passes usually come from the organiser's own program. The command took the register's
word for the next one, and nothing can show that a register is the latest.

**Fix.** In such a poll the command never chooses a number. Adding and replacing both need `--first`, which may now skip numbers that the register lacks.
A new pass is refused under a number that the register has.

**Cost.** One more flag. As with a program's own passes, it is for the organiser to know which numbers are free: a wrong `--first` still repeats a pass.

**Test.** It was expected to fail. It now wants the refusal, and that all three later passes are counted.

    go test ./internal/cli -run TestAnOldRegisterOfAPollWithNoRollGivesAPassTwice
