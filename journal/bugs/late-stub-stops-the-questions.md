# A late stub kept a revoked voter awaited until the close + G

**Showed.** In 3 of 2,500 simulated schedules, two with no fault. The poll was held to its last moment, and marked as cut short.

**Cause.** While any of a poll's voters is away on a pause, a gateway asks the ledger only about the silent. A late stub is paused too. So a voter who had come in time, been revoked, and gone on sending a late ballot was never silent, and never asked about.

**Fix.** Only the pause of a timely ballot puts the questions off.

**Test.** `go test ./internal/lab/sim -run TestALateStubKeepsNoRevokedVoterAwaited`.
