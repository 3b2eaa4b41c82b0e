# A member that had been lied to kept its seat for minutes

**Showed.** [A review](review-rules.md) ran the simulation with every fault four times as long, and three seeds failed. In 20346 a member still had its seat, and so the poll's secret, 78 s after the
poll had ended. Three more of 18,000 new seeds showed the same.

**Cause.** While the honest replicas are down, every fetch ends at a liar, which refuses it. The pause between fetches doubled to a minute, and stayed so when the ledger was back.

**Fix.** When a member's watch returns, its seats' pauses begin afresh. The tries still go round the replicas one by one.

**Cost.** A replica that keeps ending a member's watch can have each seat fetch five times a second, where its fetches fail too.

**The other two seeds.** 10482 is [a lone replica that outlives everybody](lone-replica-outlives-everybody.md). 20233 was said to fail late after an election, and does not: a wiped replica was
still at its gate when the leader died, so the ledger had no quorum until 12.39 s, and the poll failed 0.44 s later. The checker had taken the gate to be open: see [the review of its excuses](review-excuses.md).

**Test.** `go test ./internal/lab/sim -run TestBugLongFaults`, and `go test ./internal/node/operator/seat -run TestASeatAsksAfresh`.
