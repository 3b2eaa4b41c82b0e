# Counted ballots that were sent again could put a false warning on a result

**Showed.** A stranger filled a poll's line at one gateway with ballots that another had counted. The release said that voters were turned away.

**Cause.** The ledger was asked only about ballots that had places, so the gateway never learned that those it refused had been counted.

**Fix.** Look-ups also name the voter numbers that were turned away, as far as they have room. A release waits for the answer while some are
unchecked, until 2 s after the close, or G / 4. Only a proved leaf takes a voter off the count.

**Cost.** A poll whose line was full may be sealed up to 2 s later. If the ledger cannot answer for them all by then, the warning stays.

**Test.** `go test ./internal/node/gateway/line -run 'TestBugACountedBallotThatIsTurnedAway|TestTheRelease'`.
`TestAFullLineEvictsNobodyAndLeavesRoomForOtherPolls` now answers that look-up, and wants the same release.
