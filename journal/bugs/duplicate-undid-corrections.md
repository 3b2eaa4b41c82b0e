# Duplicate undid corrected addresses and added voters

**Showed.** The copy of a poll had the wrong address again, and lacked the voter who had been added.

**Cause.** It copied the imported file, and not the poll's voters.

**Fix.** If a link was replaced or a voter added, the copy gets a file that is written from the voters as they now are.

**Cost.** That file lacks the columns that were not read, and the rows that were left out.

**Test.** It no longer takes a warning for a cure.

    go test ./internal/organiser -run 'TestOrganiserDuplicateUndoesCorrections'
