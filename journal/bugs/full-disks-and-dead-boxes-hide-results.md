# Full disks and dead boxes hide results and receipts

**Found by** reading the journal, under [full disks](../parties.md#full-disks). Results and receipts [can now be read](results-and-receipts-could-not-be-read.md).

**Open.** No fix has been tried for what is left.

| Showed | Cause | What might mend it | Test |
|---|---|---|---|
