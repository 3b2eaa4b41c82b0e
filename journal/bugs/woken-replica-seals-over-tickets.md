# A replica that had just woken could seal over ballots with tickets

**Showed.** By reading, and then in the core. A gateway fails at the close, and the leader is paused for some seconds. Its voters are meanwhile in line at another gateway, which has released the poll.
The leader wakes, still thinks that it leads, and proposes the seal at once.

**Cause.** Its peers' lapses and the other gateway's list of tickets were both waiting to be read. If the lapses came first, it took having no list for there being none.

**Fix.** A replica that has started, or has stood still for 0.5 s, proposes no seal of a poll with a failed gateway for the next 0.6 s. Every live gateway speaks in that time.

**Cost.** Such a seal comes up to 0.6 s later, unless another replica proposes it.

**Test.** `go test ./internal/node/ledger/holds -run JustWoken`, which fails without the fix.
