# A write that was made was reported as failed

**Found by.** Independent tests of the clients and of recorded histories.

**Showed.** Three tries at `replace` threw, and made three replacements. `Extend` and `CloseEarly` gave a final error though the close had moved.

**Cause.** A read followed the proved write, and its error was returned.

**Fix.** The module works out the roll itself. Go does so for a move if the read fails.

**Cost.** A move that is worked out so is printed with this computer's time.

**Test.** `TestAWriteThatWasMadeIsToldAsMade`, `TestTheModuleKeepsItsRollsRight`
