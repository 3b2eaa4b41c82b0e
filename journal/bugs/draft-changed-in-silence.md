# Questions, statements and groups were changed in silence

**Found by.** Independent tests of plain use and of the pages.

**Showed.** Merging grade 3 merged region 3 too. `poll draft --copy` dropped `--majority`. `Accept offer #2` was launched as "Accept offer". In the console, a retyped candidate got another's statement, and a change of kind spoilt the options and seats.

**Cause.** Merges went by a group's name alone, and statements by their place in the list. The rest was never shown back.

**Fix.** Merges go by column, and statements by name. A stray flag, and a text that YAML would cut, are refused. A copy keeps the minimums, and warns of its quorum. `plan.Terms` words what the request itself says, before it is paid for.

**Cost.** A comment after an unquoted text needs a space after its `#`.

**Test.** `TestADraftKeepsWhatWasWritten`, `internal/cli/testdata/readings.txtar`
