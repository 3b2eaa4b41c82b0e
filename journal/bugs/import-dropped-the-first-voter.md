# The console dropped the first voter of a list that had no headings

**Showed.** If the first row had no address, or a mistyped one, it was taken for headings, and nothing said so.

**Cause.** The guess ignored the error that said that there was no telling.

**Fix.** Such a row is a voter unless it has a word like "name" or "mail" and no `@`. Either way the import and the review quote the row and say how
it was taken.

**Cost.** Headings in another language show as a faulty row until the organiser ticks the box.

**Test.** These fail on version 2.0:

    go test ./internal/organiser -run 'TestOrganiserImportDropsTheFirstVoter'
