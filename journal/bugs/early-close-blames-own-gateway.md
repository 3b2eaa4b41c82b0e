# An early close called a poll's own gateway absent

**Found by.** An independent test of the core, on real processes.

**Showed.** Everybody voted, the organiser closed the poll, and its result warned of a sound gateway.

**Cause.** Such a gateway may beat only near the earliest close. A close can go before that once everybody has voted, and the gateway still owed the last minute.

**Fix.** In edition 4 it then owes service from W after the move.

**Test.** `TestAPollsOwnGatewayOwesNothingBeforeItMayBeat`.

**Cost.** Its absence before the move leaves no warning. Everybody on the roll had voted by then.
