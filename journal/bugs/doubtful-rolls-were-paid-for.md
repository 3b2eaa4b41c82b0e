# A poll was paid for with a roll that was misread

**Showed.** A column headed "Voting weight" was ignored, and everyone weighed 1. Rows that a filter hid became voters, `#N/A` a group, `#REF!` a voter, and "North." a group beside "North". A formula with no saved value read as empty. Each result passed its audit.

**Cause.** The reader knew only right and wrong rows. What lay between was a line in a summary that came after the payment, or was not looked for.

**Fix.** [Doubts](../rolls.md), which stop the command and the console until the organiser decides. A cell with no value is a problem of its row. Spellings of a group are joined.

**Cost.** A roll with members' numbers needs `--weight-column none`. A hidden column is still read like any other.

**Test.** `go test ./internal/organiser/roll`, `TestNoDraftIsLaunchedWhileItsRollIsInDoubt` in `organiser`, and `TestScripts/doubts` in `cli`.
