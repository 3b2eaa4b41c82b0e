# A change that outran its notice's ticket was late

**Found by.** An independent test of the core, in a recorded run with no fault.

**Showed.** A change that began in the last half second was `TooLate`. Gateways gave its voter up, and the result warned.

**Cause.** The client hangs up on a notice once the change is made, even if the ticket has yet to come back. Nothing else tied the change to the notice.

**Fix.** A gateway dates a change by its own sighting of the notice with that ciphertext.

**Test.** `TestAChangeIsDatedByItsNoticeThoughTheTicketNeverCame`.

**Cost.** None.
