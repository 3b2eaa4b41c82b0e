# A paused gateway says "in line" after the seal

**Open.**

**Showed.** In [the outside check](../outside-check-1.md), for one ballot: a gateway said "in line" on waking, after the seal, and then `NotCounted`.

**Cause.** The gateway looks whether it has stood still, and then answers. A pause between the two goes unseen. The test pauses it there; that the run's pause fell there is likely, but not shown.

**Fix tried.** That look, which covers a pause at any earlier point. Nothing more was tried. A later look would narrow the gap and pass this test, but could not close it.

**Test.** `STRICT=1 go test ./internal/node/gateway -run TestBugAGatewayThatIsPausedAsItAnswersSaysInLineAfterTheSeal`, which is expected to fail.
