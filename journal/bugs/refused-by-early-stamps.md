# A leader's early stamps had every replica refuse a write, which it then committed

**Showed.** A leader held ledger time back. A good transfer then seemed to expire too far ahead, and every honest replica refused it as
`Malformed`. The leader stamped truly again, and committed it. A payer's fast clock did the same with no liar.

**Cause.** That refusal ends by itself as time passes, and was passed on as final.

**Fix.** It is never signed, so a gateway says `Unavailable`, with the ledger's words and the time until which the write may be made. It cannot
be remembered instead: a write may expire at any distance. A replica judges what it signs by its last entry, and never by a clock.
Nor does it sign a fault in a write's signature or attachment, since the write's id covers neither and anybody can spoil a copy.

**Cost.** A program that dates a write over ten minutes ahead gets no final answer until the write is made or has expired.

**Test.** `go test ./internal/lab/liar -run TestBugOneLeaderHasEveryReplicaRefuse`, and
`go test ./internal/node/ledger/... -run 'TestRefusalsThatMayNotLast|TestNoWriteExpiresByAClock'`.
