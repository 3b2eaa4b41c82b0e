# A gateway that releases falsely leaves the result unmarked

**Open.** Part of it is mended.

**Showed.** In [the review of tickets](review-casting.md), and now in the simulation. A lying gateway gives tickets in a poll's last second, and releases it. The others have nobody in line, so it is sealed at its close with no warning.

**Cause.** The warning follows from the seal, and until then only the liar and the voter know of the ballot.

**Fix.** A voter is [told "in line" only once two gateways hold the poll](slow-voter-lost-with-a-gateway.md), so a false release loses nobody who was told. Those who are lost get `NotCounted`, and keep a ticket that the liar signed.
No seal can show them unless every poll waits some seconds after its close, where 2 s are promised. And a liar that only keeps silent for the last 0.4 s loses voters with no ticket at all.
Not built: a gateway that is shown such a ticket could check the ballot's proof and log a note. Every result's warning would then be open to change for an hour, and a lying replica could hide the note.

**Test.** `go test ./internal/lab/sim -run FalseRelease`. `TestBugAFalseReleaseLeavesTheResultUnmarked` is expected to fail.
