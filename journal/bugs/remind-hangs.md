# `poll remind` hung

**Found by.** An independent test of the connectors.

**Showed.** Beside an unsent `roll invite` it tried a refused password six times in 70 s, in silence. With the network gone it was still silent at 110 s, with a timeout of 5.

**Cause.** The command sent every row's mail, and watched only its own for trouble. It never looked at whether the turnout could still be read.

**Fix.** A command sends only its own messages. While a reminder is unfinished, it waits for a fresh turnout for no longer than the timeout.

**Test.** `TestACommandSendsOnlyItsOwnMail`, `TestAReminderEndsWhenTheNetworkGoes`
