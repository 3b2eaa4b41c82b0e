# A restored draft with an old merge could be paid twice

- **Found by** reading the fix of merges that crossed columns.
- **How it showed.** In a test, a draft that had been launched as version 3.0 read it was launched again from its backup.
- **Cause.** A draft's poll is known by a key that follows from its voters. A merge no longer crosses columns, so their groups, and the key, differed.
- **Fix.** The launch also looks for the poll under the key of the old reading.
- **Cost.** One more look-up, for such drafts only.
- **Test.** `TestARestoredDraftWhoseMergeCrossedColumnsIsNotPaidTwice`.
