# A voter who came in time to a full line was told `TooLate`

**Showed.** With `--line 64`, voters who came early and never got a place ended with `TooLate`, which P19 keeps for ballots that reached no gateway in time. The model of the line shows the same.

**Found by** the tester of ballots, in the fourth session.

**Cause.** The gateway knew whom it had turned away, for its release, but gave `NotCounted` only to those who had been in line.

**Fix.** They get `NotCounted` too, which the page and the command already explain as "came in time". A client prefers that reason to other gateways' `TooLate`.

**Left.** Such voters are [still not counted](overload-fails-polls.md), and the result warns of it. A gateway that has restarted no longer knows them.

**Cost.** None.

**Test.** `go test ./internal/node/gateway/line -run FoundTheLineFull`
