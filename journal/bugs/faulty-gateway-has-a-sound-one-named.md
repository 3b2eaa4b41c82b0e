# A gateway that is partly cut off or slow has a sound one named (open)

**Found by.** An independent record of requests, in [the final checks](../final-checks-3-1.md#the-record-of-requests) of 8f6264f1.

**Showed.** Results called a gateway unreachable that had no fault. In the last 3 s before each of those closes, another gateway had lost its links to half of the nodes, or had all of its links slowed.
That one was named too, so each result was right to warn.

**Cause.** Inferred, since the record has neither knocks nor which links were cut. The faulty gateway's knock at the sound one fails or is late. `unproved`, in `rules/troubles.go`, doubts a witness only if it is absent, or unreachable by its own word. One that still reaches its own URL and the keepers is believed.

**Fix.** None was tried: it was found after the code was frozen. To doubt a witness that others name would let two gateways that cannot reach each other clear both.

**Test.** None yet.
