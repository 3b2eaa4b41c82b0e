# With a gateway down, the seal of a poll with a long window is overdue

**Open.**

**Showed.** By reading. [promises.md](../../docs/promises.md) has the seal due 4 s after the close while a gateway is under a fault. With the default decryption window it comes after 15 s, and after more than 4 with any window over 160 s.

**Cause.** The [wait for tickets](gateway-lost-its-line.md) grows with the window.

**Fix.** None. A voter who is told "in line" waits up to 1.4 s, and needs about three round trips on a new connection to show the ticket elsewhere; that gateway tells the replicas within half a second.
So a wait that keeps the promise loses voters whose round trips take over about 700 ms. That is the worse bug. Neither the promise nor the checker is changed.

**Cost.** Up to 11 s more than is promised, of a window of 160 s or more.

**Test.** `STRICT=1 go test ./internal/node/ledger/holds -run TestBugASealThatWaitsForTicketsIsOverdue`, which is expected to fail.
