# A founding could not be started again as the runbook said

**Showed.** Keepers who started again "with empty keys folders" failed in the last round, and were told to do the same again.

**Cause.** The ids are compared after the last round, which has stamped the data folder for the first network.

**Fix.** The runbook and the command's hint say to empty the data folder too. The command does not do it, since it cannot know that the folder holds nothing of value.

**Cost.** None.

**Test.** `go test ./internal/node/ledger -run TestAFoundingStartsAgainAsTheRunbookSays`, which empties the folders that the runbook names.
