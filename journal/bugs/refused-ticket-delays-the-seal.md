# A refused ballot with a ticket makes the seal overdue

**Open.**

**Showed.** In the simulation, harsh seed 5004128. Every gateway restarted across the close. A voter's second ballot came by its ticket, and was refused as `AlreadyVoted`. The poll was sealed 3 s after that, and seen to fail 0.34 s after its limit.

**Cause.** The replicas heed a restarted gateway's word that it has tickets in line for some seconds after it stops saying so, since it may have restarted again and forgotten them. A receipt also moves the time at which the seal is due, and a refusal does not.

**Fix tried.** None. To stop waiting sooner, the replicas must know that the heartbeat with no tickets is from the same process. Otherwise a second restart loses voters, which is worse.

**Test.** `STRICT=1 go test ./internal/lab/sim -run TestBugARefusedBallotWithATicket`, which is expected to fail.
