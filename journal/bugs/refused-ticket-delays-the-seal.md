# A refused ballot with a ticket made the seal overdue

**Showed.** In the simulation, harsh seed 5004128. Every gateway restarted across the close. A voter's second ballot came by its ticket, and was refused as `AlreadyVoted`. The poll was sealed 3 s after that, and seen to fail 0.34 s after its limit.

**Cause.** The replicas could not tell whether a gateway had stopped listing a poll because it had served the ballots with tickets, or because it had restarted and forgotten them.
They guessed from its release: one that had restarted at the close might do so again, and any other would not.
The guess was wrong the other way too. If a gateway that had released restarted with a failed one's voters in line, the poll was sealed at its first word, before they could send again.

**Fix.** Each word to the replicas says which process it is from. A list ends with the same process's next word, and outlives its process by 2.5 s.

**Cost.** One more field in `KeepHolds`, which is not logged.

**Test.** `go test ./internal/lab/sim ./internal/node/ledger/holds -run 'TestBugARefusedBallotWithATicket|WaitsForAFailedGatewaysVoters'`. The first was an expected failure, and the second has a new case for the early seal.
