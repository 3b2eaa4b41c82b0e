# On a phone, the search among all polls had room for five letters

**Showed.** In a picture of the explorer at 360 px. Its tests passed, since the page fitted and the search worked.

**Cause.** The box could shrink to whatever its heading left of the line. The console had mended that only for itself.

**Fix.** On a narrow screen every such box has a line of its own.

**Test.** `go test ./web/browsertest -run TestAMeeting`.
