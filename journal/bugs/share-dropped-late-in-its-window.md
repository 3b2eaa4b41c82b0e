# A share that a replica dropped late in its window was sent again too late

**Showed.** In the simulation, harsh seeds 53012596 and 53010428. Members came back with 8 s and 5 s of a 20 s window left, and a lying replica said that it had logged their shares. The polls failed, and the first named live members.

**Found by** [the fourth review](review-4-ledger.md).

**Cause.** A member looks whether its write is really there after a quarter of the window. That was the whole window, however little of it was left.

**Fix.** It is a quarter of what is left, and at least five round trips and 0.2 s. In a rush it is as before, so as to add no load. Dealings and results go by the same rule.

**Cost.** A member whose stage outlasts that wait reads the poll a few times more near the deadline.

**Test.** `go test ./internal/lab/sim -run TestAShareThatIsDroppedLate`, which fails without the fix. Two looks in the seat's scenario `liar` now come sooner.
