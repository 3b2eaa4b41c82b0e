# The console dropped voters whom it took for a title or for headings

**Showed.** Of "Ann", "Bob" and "Ismail,North" only Ismail was a voter, with no word of the others. And if unknown headings were left out as a bad row, and "The first row has headings" was then ticked, the first voter was dropped.

**Cause.** Titles were dropped above any row that holds "mail" or "name", even in a file with no headings. Whatever row was first after some were left out was the header.

**Fix.** Titles are dropped only above headings. A row with an address never moves up to be the header, and the warning names the row that is.
That warning was headed "This could expose a vote", which it could not.

**Cost.** A draft that relied on this shows its title as a row, to be left out.

**Test.** `go test ./internal/organiser -run TestNoVoterIsTakenForATitleOrForHeadings`
