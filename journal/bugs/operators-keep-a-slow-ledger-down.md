# Operators kept a slow ledger down

**Showed.** In `rush-4` on three cores. The 2,000 operators took 165 s to join, with no quorum for some 60 s of that. Then the keys stopped at 45 polls, and the ledger had no leader from about the 50th second to the end.

**Cause.** Work that was late was thrown away and asked for again.
A caller gave a handshake up after 5 s and began another, while the replica still made the first: 61% of the replicas' time went to handshakes, and their own to each other timed out behind those.
A watch that had not begun in some seconds left one replica's queue for the back of another's, so that hardly any began. Each heartbeat went to every replica, with probes.
And a replica with no leader queued the status in which it says "swamped", so its callers never heard that, and asked as often as they would a dead one.

**Fix.** Handshakes wait in the replica's queue, but for peers', and callers wait 30 s for one. An operator's watch leaves only for a replica that has just passed a probe, and keeps its place at a swamped one.
A swamped replica answers for its status at once, and a late answer is still heard. While that word holds a heartbeat is sent once, and waiting calls wake less often.

**Cost.** A watch leaves a paused replica one round trip later, and may stay 30 s at one that says "swamped" and never begins it. A connection that hangs in its handshake lasts 30 s, unless [its machine has gone](handshake-waits-for-a-dead-machine.md).

**Test.** `TestHandshakesWaitTheirTurnButForAPeers` in `internal/net/transport`, and `TestAStandingWatchLeaves…` in `internal/net/ledgerclient`.
In one more run on those cores the operators joined in 66 s, there was no election, and 69 polls got keys; three cores cannot make 300 in time. The machine's speed varied between the two.
`HEAVY=1 go test ./internal/node/ledger -run SlowLedgerDown -replica-cores 2` slows the replicas for 15 s beside 1,000 operators. All was calm again after 2.6 s, against 31 s, in one run each.
With 1,300 on those cores it took 47 s before, and 54 s with all of the fix but some of the fewer wakings: so many, if they share the replicas' processors, can still keep them down for most of a minute.

**Open.** In version 3.1, on two cores of a crowded machine, 1,300 operators were calm after 5.7 s in each of two runs, and 2,000 after 16.6 s in one. `TestBugMoreOperatorsKeepASlowLedgerDown`, which is heavy, has the latter, and allows 10 s.
