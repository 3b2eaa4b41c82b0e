# The module took an election from an old list

**Found by** an independent test of version 4.1's clients. Version 4.0 has it too.

**How it showed.** A program's first gateway was cut off from the replicas. With a by-election open beside a long election, `network.election(pass)` gave the long one, and the answers were counted there. Once that had ended, it still gave it.

**Cause.** It took one gateway's list, even one that said that it was old. [Go's fixes](guess-missed-an-ended-motion.md) had not reached it.

**Fix.** It goes by an old list only if no gateway has a fresh one. Either way the choice is a guess. Its stubs go at once, and its ballots once the fresh lists of two gateways show no other election, or of one if no second answers in 5 s.

**Cost.** Two more calls for each member who names no poll. Beside a hung gateway the first uploads wait 5 s, and in an outage all wait for its end. They have their tickets meanwhile.

**Left.** The doubt is not saved with a sealed ballot, so a program that restarts casts it unchecked. The module does not ask for the replicas' signed list, so a member's only gateway can still lie. An election that both opened and ended during an outage is missed. Naming a poll avoids all three.

**Test.** `TestTheModuleCastsNothingInAnElectionThatAnOldListMadeItGuess`.
