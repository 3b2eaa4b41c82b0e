# On a slow uplink, shares wait behind other polls' dealings

**Showed.** Eleven operators on uplinks of 1 Mbit/s, and three replicas. Eight polls were requested 3 s before another closed. That one completed 74 s after its close, where alone it took 3 s. A shorter window fails as a timeout.

**Found by** the tester of ballots, in the fourth session.

**Cause.** An operator ranks its work for the processor, but not its uploads. Each member sent 9 MB first: eight dealings, each to several replicas, and anchors. A share joins the back of that, in part inside the kernel.

**Tried,** one run each. Sending a dealing to [fewer replicas at once](slow-dealing-sent-to-all.md) made it 66 s, and was undone. Keeping the kernel's queue short (`TCP_NOTSENT_LOWAT`, 32 KiB) made it 50 s, but by then only one of the eight had its key,
where all had had theirs after 37 s. That was left out. A cure needs one queue for all of an operator's uploads, by deadline, that still passes a paused replica within a second.

**Test.** `HEAVY=1 go test ./internal/node/operator -run TestBugSharesWaitBehindOtherPollsDealingsOnASlowUplink` is expected to fail. So is its small twin, `TestBugAnUrgentCallWaitsBehindUploadsThatHaveTime` in `internal/net/hedge`.
