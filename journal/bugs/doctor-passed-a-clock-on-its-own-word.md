# `doctor` found a clock right that it had compared with itself

**Showed.** With one replica of three in reach it said "ok clock: 0s from ledger time".

**Cause.** Until k replicas have told ledger time, the client goes by this machine's clock.

**Fix.** The clock is judged only when k replicas serve. The others' findings say why it is not.

**Cost.** None.

**Test.** `go test ./internal/cli/doctor -run TestAClockIsNotFoundRightOnItsOwnWord`
