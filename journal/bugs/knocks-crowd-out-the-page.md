# Knocks that waited kept voters from the voting page

**Showed.** In [a review](review-2-casting.md). With 1,500 knocks at a gateway that was short of processors, 590 ended at once, which sends their voters on to upload, and `/vote` got status 429.

**Cause.** Such a gateway lets a knock wait 2 s. Each was charged 144 KiB, as a call is, and out of the 128 MiB for pages.

**Fix.** Knocks have an allowance of their own, and are charged the 32 KiB that a waiting request takes. So some 4,000 can wait.

**Cost.** 128 MiB more that strangers can make a gateway use. A knock beyond that still ends at once.

**Test.** `go test ./internal/node/gateway -run TestKnocksThatWaitLeaveRoomForThePage`.
