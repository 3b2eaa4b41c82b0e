# A later file was read otherwise than the first

**Found by.** Independent tests of plain use and of the connectors.

**Showed.** Five newcomers weighed 10 each on a roll of weight 1, and outvoted twelve. Others were counted in no group. An update reset every weight to 1.

**Cause.** The flags that chose the first file's columns were forgotten.

**Fix.** The register keeps them, by heading, with the rounding, and puts each to the same use in later files. A file is refused if it lacks the roll's weights or groups, brings weights to a roll with none, or has only a column that was passed over for another.

**Cost.** Such a file needs a flag. The decimal mark is asked for again, since a later file may come from another computer.

**Test.** `TestALaterFileDoesNotLoseItsAddressesInSilence`, `internal/cli/testdata/readings.txtar`
