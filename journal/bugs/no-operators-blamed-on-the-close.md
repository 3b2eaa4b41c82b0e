# A lack of operators was blamed on the closing time

**Showed.** On real processes in edition 3, with 10 operators present for a committee of 11, or 21 of 40 switched off. The command hinted "choose another closing time". The console had only "The network has too many polls at that time."

**Cause.** `NetworkFull` gained two meanings, and both programs had one advice for the reason.

**Fix.** Both show the ledger's own words, which say what to do in each case.

**Test.** `go test ./internal/cli -run TestALackOfOperators`.
