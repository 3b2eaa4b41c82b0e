# A replica that restarts forgets which voters are missing

**Open.**

**Showed.** By reading, in [a review](review-3-gateway.md), and then in the core. A gateway [names a voter](slow-voter-lost-with-a-gateway.md), gives a ticket, and dies at the close. A replica restarts in the next seconds.
It proposes the seal once the 3.4 s for tickets are over, though its peers would wait 15 s. A voter who needs that long to reach another gateway is lost. They were not told "in line", and the result has the warning.

**Cause.** Names are kept in memory only, the gateway that gave them is dead, and any one replica may seal.

**Fix.** None was built. A replica that started within 15 s of a close could take somebody to be missing. But after an outage of all nodes that holds every such seal for 15 s, and failures are then seen long past their 2 s.
To log the names would put a write before each "in line", which must be given while the ledger is out. Peers could tell each other of them, which is a new message that a liar could use to hold seals.

**Test.** `go test ./internal/node/ledger/holds -run ForgetsWhoIsMissing`. `TestBugAReplicaThatRestartsForgetsWhoIsMissing` is expected to fail.
