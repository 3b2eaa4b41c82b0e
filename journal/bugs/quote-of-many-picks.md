# A request of many wide picks took seconds to refuse

**Showed.** 15 picks of all 2,048 options, each with a category, make 62 KB, and took 189 ms to refuse. 250 took 3.5 s. A quote is free, and holds the state's read lock.

**Cause.** To see whether any ballot meets a pick's limits, the check ran its cheapest answer through the voter's constant-time code, which is quadratic. Nothing bounded a poll's options before that.

**Fix.** That answer is checked in linear time, and the check stops at 8,192 options in a poll. A megabyte of such picks now takes 0.8 ms. The same polls are admitted.

**Left.** [Other requests take 15 to 24 ms](../cryptography-review-3.md#left-open).

**Test.** `go test ./internal/crypto/question -run TestBugTheCheckStops`, and `go test ./internal/protocol/records -bench Hostile`.
