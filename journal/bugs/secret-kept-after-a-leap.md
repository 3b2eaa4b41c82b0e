# A member kept a failed poll's secret after the ledger's time leapt

**Showed.** With the replicas' clocks a day ahead, a poll failed, and its members kept its secret for that day. A break-in at enough of them could have opened its ballots.

**Cause.** Erasing waited until the poll's end had passed by the member's own clock too. We had meant that to keep wrong clocks at the replicas from destroying a secret that was still needed.
But a poll whose end is cosigned never reopens, whatever the time. So the wait guarded only against a fork, which SECURITY.md already concedes.

**Fix.** The wait is gone, in three places. Taking it out of `forget` alone would not do: the two in `erase.go` kept the epoch key, which opens the same slice.
Deleting version 2's ballots still waits for both clocks, since a retention is a time and not an event.

**Cost.** Replicas that fork the log and also push its time on can have a secret erased at once. They could already do so without touching the time.

**Test.** `TestAMemberErasesAFailedPollsSecretAfterALeap`. Two tests that demanded the wait now demand the opposite: `TestErasingWaitsForEveryLeafAndNoClock` and `TestASecretIsErasedThoughItsPollEndedInTheFuture`.
