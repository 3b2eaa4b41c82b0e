# One owner's flats were called duplicates

**Showed.** A building's roll had a row for each flat, and one owner had twelve. The console called eleven of them duplicates, and offered only to leave them out, which would have taken nine tenths of that owner's weight.

**Fix.** Where there is a column of weights, the console first offers to add them up, and the command's refusal names `--add-up-weights`. The voter keeps the first row's name. Each row is rounded before it is added, so that a flat weighs the same whoever owns it.

**Not done.**

- Adding up by default would double a member whom two lists both have.
- Rows with no address are not added by name, since those may be namesakes.
- Rows in different groups are refused, since a pass has one group.
- The register does not keep the answer, so a later file asks again.

**Tests.** `TestTheWeightsOfOneAddressAreAddedUpOnlyOnRequest` in internal/organiser/roll, `readings.txtar`, and `TestTheConsoleAsksWhatItUsedToGuess` in web/browsertest.
