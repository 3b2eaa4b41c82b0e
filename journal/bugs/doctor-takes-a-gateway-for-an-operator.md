# `doctor` told a new gateway to fund an operator

**Showed.** On a gateway that the settings did not list yet, `doctor` said "fund this account with the stake, then start the operator".

**Found by** a tester of operations.

**Cause.** It took any key that it did not know for an operator's.

**Fix.** With no data folder, which no gateway has, it says that the key is neither, and how a gateway is added.

**Cost.** None.

**Test.** `go test ./internal/cli/doctor -run 'TestExamine$'`
