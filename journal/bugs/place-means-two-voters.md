# A place meant one voter to the module, and another to the command

**Found by.** An independent test of suspected bugs.

**Showed.** A program issued by place, the command made a register from the same roll, and members who had both links voted twice.

**Cause.** `issue` took a shuffled number, which cannot be told from a place.

**Fix.** The module's new polls go by place, as Go's do, so `issue(place)` and `issue(numberOf(place))` are one pass. Not shuffling would show who has voted. Refusing to make the register would take away what the guide offers.

**Cost.** A program that matches its numbers with the log's must use `publicNumber`. Polls of the command and of 3.0's module still need `numberOf`.

**Test.** `TestTheModuleKeepsItsRollsRight`
