# A restarted member that has waited over a minute for the ledger comes back late

**Gone with edition 3,** in which no ballot waits for a member. What follows is of version 2.

**Showed.** In simulated time. After outages of under a minute its watch begins within 0.2 s of the ledger's return. After longer ones it often does not, and by reading takes up to 2 s.
Ballots in line can be lost if the seal's last moment falls in that time.

**Cause.** [The short pauses after a restart](members-slow-after-a-power-cut.md) lasted for a minute, `returnFor`. A poll can be held for five.

**Fix.** No fixed time would do, since a poll can close at any point of an outage, and 2,000 operators must not hurry through all of a long one. So a member notes its polls' closes in `keys/closes`,
with each heartbeat. After a restart it hurries while one of them is between its close and its seal's last moment, however long it has waited. The note is not synced and can miss
a poll, so the member still hurries blindly for the first minute.
In one run of real processes, after an outage of 130 s, five members with their notes were back 0.35 to 0.46 s after the replicas were started, and five without them after 1.3 to 2.0 s.

**Cost.** A small file. Five to ten tries a second from each restarted operator for up to five minutes at each of its closes that falls in the outage.
A member that has lost its note is still up to 2 s late after a minute, as is a call to the ledger of one that never stopped. The simulation's members remember their closes too.

**Test.** `go test ./internal/net/ledgerclient -run AMemberThatHasWaited` and `go test ./internal/node/operator -run KnowsWhenItsPollsClose`.
The first has the same outages and limit as when it was open, but its member now has a poll that is closing. One with none must ask seldom: see `TestADeadLedgerIsAskedSeldomAndFoundSoon`.
The case as it was is `TestBugAMemberWithNoNoteOfItsPollReturnsLate`, which is expected to fail.
