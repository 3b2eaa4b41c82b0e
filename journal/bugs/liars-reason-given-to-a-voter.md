# A voter was given a liar's reason, though the other gateway's could be proved

**Showed.** In the outside check, with two gateways of which one lied. A late voter was refused as `InsufficientFunds` or `NotFound`, and a revoked pass got `Unavailable`.

**Cause.** When gateways refuse for different reasons, the verdict is the first refusal, and only that one was put to the log.

**Fix.** Every refusal is put to the log, and one that it bears out is the outcome, in Go and in JavaScript. If none is, the first is still shown as one gateway's word.

**Cost.** None.

**Test.** `go test ./internal/net/client -run TestAProvedRefusalOutweighsALiars`, and "a lone word comes with the other gateways' reasons" in `web/moduletest/gateways.test.js`.
