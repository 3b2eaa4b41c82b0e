# `receipt check` confirmed a lost ballot, though it asked a gateway

**Found by.** Independent tests of the runbook and of suspected losses.

**Showed.** With the first genesis file it exited 0, and called the ballot the voter's last.

**Cause.** The receipt was judged before the gateway was asked, and never against today's log.

**Fix.** With a gateway, the receipt's checkpoint is tied to the present one, and the receipt is checked again under the eras learned. A fork or a loss fails it. Without that proof it gets no standing.

**Cost.** One more call.

**Test.** `go test ./internal/cli -run TestNoPassOutlivesAResetWithLoss`
