# On a slow uplink, shares wait behind other polls' dealings

**Showed.** Eleven operators on uplinks of 1 Mbit/s, and three replicas. Eight polls were requested 3 s before another closed. That one completed 74 s after its close, where alone it took 3 s. A shorter window fails as a timeout.

**Found by** the tester of ballots, in the fourth session.

**Cause.** An operator ranks its work for the processor, but not its uploads. Each member sent 9 MB first: eight dealings, each to several replicas, and anchors. A share joins the back of that, in part inside the kernel.

**Tried,** one run each. Sending a dealing to [fewer replicas at once](slow-dealing-sent-to-all.md) made it 66 s, and was undone. Keeping the kernel's queue short (`TCP_NOTSENT_LOWAT`, 32 KiB) made it 50 s, but by then only one of the eight had its key,
where all had had theirs after 37 s. That was left out.

**Fix.** A pool sends its large bodies one at a time, the soonest due first, and small calls never wait for them. The next begins when the replica [says that it has the last](slow-dealing-sent-to-all.md),
or after 0.6 s if no replica has asked for it. So a share has one dealing ahead of it at most. On simulated links of 1 Mbit/s, with eight dealings waiting, a share took 1.0 s, and one of 565 KB 7.1 s.

**Cost.** An operator that is far away sends one dealing in each two round trips or more.

**Test.** `HEAVY=1 go test ./internal/node/operator -run TestSharesWaitBehindOtherPollsDealingsOnASlowUplink`, and in `internal/net/hedge`,
`TestAnUrgentCallWaitsBehindUploadsThatHaveTime` and `TestSharesPassDealingsOnASlowUplink`.
