# A voter with a mark who found its own poll's line full was not waited for

**Showed.** In a test of the line. A voter with [a mark](kept-out-until-after-the-close.md) came again when others had filled the poll's own share of the line. That emptied before its next try, and the poll was released without it.

**Found by** a tester, by reading.

**Cause.** Only a refusal for other polls' sake renewed the wait.

**Fix.** So does any refusal of a marked ballot for want of room.

**Cost.** If that voter leaves, the seal comes up to 5 s after their last try.

**Test.** `go test ./internal/node/gateway/line -run AMarkedVoterWhoFinds`
