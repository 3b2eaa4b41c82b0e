# A starved gateway sent all its lines at the close

**Showed.** 300 batches were under way at one instant. In `rush-4` the next 5 s brought under 400 receipts.

**Cause.** Closed polls were exempt from the window that holds batches back.

**Fix.** They obey it, but go first and have at least six places. Short lines go before long ones, so that their polls are sealed and decrypted meanwhile. A swamped ledger narrows the window too.

**Cost.** [k replicas](one-replica-said-swamped.md) that falsely say "swamped" can slow a gateway to six batches at a time.

**Test.** `go test ./internal/node/gateway/line -run TestBugAStarvedGateway`. `TestAStarvedGatewayHoldsBackAllItsPollsTogether` demanded the exemption. It now wants six batches at the close, and all the rest well before the seal.
