# A poll's secret stayed on the disk after a slow clock was set right

**Showed.** A member's clock was 90 s behind for one second at a poll's end. The poll's secret was still there 70 s after the clock was right.

**Cause.** Erasing waits for both clocks. It worked out once how long that would take, and slept for that long, or for ten minutes.

**Fix.** It looks at the clocks every second.

**Cost.** None to speak of.

**Test.** `go test ./internal/node/operator -run TestASecretIsErasedOnceTheTimeIsRightAgain`, in which the clock that is wrong is the ledger's.
