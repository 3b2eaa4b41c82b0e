# A gateway that is partly cut off or slow has a sound one named (open)

**Found by.** An independent record of requests, in [the final checks](../final-checks-3-1.md#the-record-of-requests) of 8f6264f1.

**Showed.** Results called a gateway unreachable that had no fault. In the last 3 s before each of those closes, another gateway had lost its links to half of the nodes, or had all of its links slowed.
That one was named too, so each result was right to warn.

**Cause.** The record has neither knocks nor which links were cut, but a test that cuts one gateway from another shows the same. The faulty gateway's knock at the sound one fails or is late. `unproved`, in `rules/troubles.go`, doubts a witness only if it is absent, or unreachable by its own word. One that still reaches its own URL and the keepers is believed.

**Fix.** None is safe that we know of. To doubt a witness that others name would let two gateways that cannot reach each other clear both. To believe the majority would hide a URL that is dead from one part of the world, which is what voters there meet.

**Test.** `TestBugAGatewayThatIsPartlyCutOffNamesASoundOne` is expected to fail.

## After faults of replicas

The same record named sound gateways in eleven polls after faults of replicas. Gateways now log what they saw near the close of each poll that warns, and 96 runs on simulated time struck one or two of three replicas near a close.
In 48 of them a voter asked for their receipt 2.5 s before the close, in a poll that allows changes, and seven results warned. Each log gave that look-up, which the faulty replicas had held up. None of the other 48 warned.
So a result names the gateway at which a look-up failed, whoever was at fault, as [the manual](../../docs/ballot-path.md#its-evidence) says. That fits the eleven, but cannot be shown of them, since their record has no look-ups.
