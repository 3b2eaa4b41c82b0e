# A leader that heard only proposals took itself for deaf

**Showed.** In the core's simulation, while attacking [the cure for a deaf leader](deaf-leader-stops-the-ledger.md). With the followers' answers held 1.4 s behind the commands
that they forwarded, as a burst on thin links would hold them, the leader stepped down. It was not seen on real processes.

**Cause.** Only raft's messages and pongs counted as hearing a peer, and they share one queue with proposals.

**Fix.** A proposal counts too. Only a replica that is through its gate sends one. Raft's own check of the quorum, after 1.5 to 3 s, is as it was.

**Cost.** None.

**Test.** `go test ./internal/node/ledger/replica/core -run TestALeaderThatHearsOnlyProposalsIsNotDeaf`.
