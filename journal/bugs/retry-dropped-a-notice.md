# A change that was tried again lost the tickets of its notice

**Found by.** Independent tests of the core and of the clients, on real processes.

**Showed.** In an outage across the close, `ChangeLast` met its deadline and was called again, or `vote --change` was interrupted and run again. Both were `TooLate`. The result warned.

**Cause.** Each try encrypted anew, and tickets name a ciphertext.

**Fix.** A notice's seed follows from a random salt, the pass, the code, the poll and the answers. Go keeps the salt and the tickets with its unanswered calls, and the command in a `.notice` file until the ballot is saved. Saving the seed itself was not chosen, since it alone would open the ballot.

**Test.** `TestAChangeWithNoReceiptKeepsItsTicketBetweenCalls`, `TestAChangeThatIsRunAgainAfterTheCloseKeepsItsTicket`.

**Cost.** The file of a change that was abandoned lets whoever also has the pass and the code try each answer.
