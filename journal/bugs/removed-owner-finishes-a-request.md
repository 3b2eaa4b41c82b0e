# A removed owner made themselves owner again

**Found by** an independent test of version 4.0.

**Showed.** An owner sent the headers of a change of roles, and was taken off the team. The body came minutes later, and was obeyed.

**Cause.** The role was read once, with the headers. A request can wait without limit for its body, and for its turn at the roll.

**Fix.** The session is read again after each read of the body, and in the transaction that logs an action. A body that is silent for a minute is given up, since a restore holds up every change of a roll while it is read.

**Not chosen.** A limit on a body's whole time would only have made the window shorter, and a backup can be large.

**Cost.** One small query for each read of a body on a shared console. An action that is logged first and then waits for the network, such as a launch, is still finished.

**Test.** `TestAChangeOfRoleHoldsForARequestThatHasBegun` in `organiser/console`.
