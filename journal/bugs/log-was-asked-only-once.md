# A voter whom a liar strung along asked the log only once

**Showed.** One gateway of two said "try again" for ever. If the other's refusal was `OverWeight`, or the log could not prove it at the one moment when it was asked, the voter still waited 90 s after the poll had ended, when the test gave up.

**Cause.** [The first fix](liar-never-gives-a-verdict.md) asked once, and only about three reasons. In Go a liar could also keep that one question open for ever.

**Fix.** After any refusal, Go and the module ask after 5 s, and then after twice as long each time, up to five minutes. A proof that the pass is revoked, or that the poll has ended without it, ends the casting.

**Cost.** A voter who waits five minutes after a false refusal asks six times, and not once. With no refusal nobody asks.
Until the poll ends, an `OverWeight` and an "in line" cannot be told apart: no proof shows that a ballot is in none of an open poll's batches. The voter waits, and is then told `NotCounted`.

**Test.** `go test ./internal/net/client -run TestTheLogIsAskedUntilItEndsACasting` and `go test ./web/browsertest -run TestOddDevicesAndOneLiar`. Both fail without the fix.
The wait while the poll is open ended when such refusals [gained a proof](refusal-had-no-proof.md): `TestOneGatewaysProofTellsAVoterThatThePollIsFull`.
