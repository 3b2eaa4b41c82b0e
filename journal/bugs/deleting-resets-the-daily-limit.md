# Deleting a poll reset the daily limit

**Found by.** An independent test of the connectors.

**Showed.** With a limit of 10, 20 messages went.

**Cause.** The limit counted rows that are deleted with their poll. A restore and a changed register deleted them too.

**Fix.** A table of its own has the last day's times, and no names. The tests' helper that makes time pass now ages that table too.

**Test.** `TestEachMessageGoesOnce`
