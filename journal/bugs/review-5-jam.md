# Fifth review: a jammed leader, a reset on one peer's word, and revocations

By a tester who wrote none of it, on real processes, each case beside the build from before the session.

**[Shunning a jammed leader](jammed-leader-keeps-the-lead.md): undo it.** By reading it is safe: it only loses messages, and reads use no lease. But it stops a ledger that would have gone on.

| Case | Before | With the fix |
|---|---|---|
| Three replicas. One follower's round trip to the leader grows to 1.6 s, and the other follower is killed just after the shunning begins | every write confirmed | no leader for the rest of the run, 2 of 2; over nine minutes in one |
| The same at 1.1 s | no gap over 1.7 s | nothing confirmed for 11 to 15 s, 3 of 3 |
| Four of five must sign, and two followers have 1.1 s to the leader | no gap over 1.5 s | nothing confirmed for over 6 s, 4 of 4, and no election. A poll's result warned that voters may have been shut out |

A follower does not know whether the others would vote, and goes on when they are gone. A leader that is in place bears round trips at which no election ends, so that is a weakness of both builds, by reading.

Nor does it mend the old bug. That bug's script failed three runs of four, on shared processors, and one lost six ballots in line. Two broke P4. In one, the followers began 4.5 s apart, so they never shunned together.
In the other, one follower had spent its one try in ten minutes while its own link was jammed. Where every replica's uplink was thin and full, both builds changed leaders often. A paused or starved leader, and a lying replica, were not run.

**[A reset on one peer's word](replaced-replica-forgets-a-reset.md): keep it.** One replica with a false note made both others store a reset in 1970. That outlasts the liar, so barring cannot mend it, and nor does deleting `keys/last-reset` at one replica after another.
Deleting it while all are stopped does. By reading, what stays is derived registrars, and a refusal to resume a `poll create` that was signed before the lie. The time is too old to erase a key or stop a gateway.

**The nonce that says `replaces`, and settling after the retention.** Read only; nothing found.
