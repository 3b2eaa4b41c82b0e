# One replica could stop a repair with a list that never ends

**Showed.** A replica said that a poll had four billion batches, and made them up one at a time. Ninety seconds later a wiped member had
repaired nothing.

**Cause.** The next replica gets its turn only when a check has ended, and a check read as many batches as one replica said, for as long
as it took. It also kept a note of each in memory.

**Fix.** A count of more than a page must be within the poll's proved number of voters. And the pages of a list have five minutes between
them, and 10 ms more for each batch.

**Cost.** One more call in the check of a poll with over 250 batches. A liar can still hold a check for that long, in its turn.

**Test.** `go test ./internal/node/operator -run 'TestBugAnEndlessListOfBatches|TestAListOfBatchesThatDragsOn'`.
