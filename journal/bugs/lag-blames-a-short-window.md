# Replicas that stop applying can have the members of a short window blamed

**Mended,** but for the case under "What is left".

**Showed.** In the simulation, with more faults than are drawn. Two replicas of three stopped applying just as a poll was drawn or sealed, so no member could have a proof of that. With a window of up to 5 s
the poll failed as a timeout, and named live members. So did one with 8 s to decrypt, whose seal had been held for 4 s.

**Found by** [the third review of the simulation](review-3-sim.md).

**Cause.** A replica counts as a signer until it is about 2.5 s behind, and only then does [the outage](lagging-signer.md) begin. Members are spared if outages took half of their window.

**Fix.** While some poll's members have under 6 s, the leader stops stamping as soon as fewer than Q replicas have applied what was committed three pings ago. No rule changes, and nobody's standing as a signer.
It does not while it is short of processors, lest one such poll slow a rush.

Of 40 simulated runs for each window from 2 s to 10 s, with two of three hanging near the draw or the seal, none names a member. Over a third did at 2 to 4 s.

**Cost.** Work that comes in the next 1.5 s of such a lag is no longer logged, so up to 3 of those 40 polls fail that would have got their key. With no fault, round trips of up to 400 ms and syncs of 100 ms, a key came within 11 ms of when it does in a longer window.

**A window of 1 s** is over before a lag can be told from a round trip and a sync, so the log still shows under half of it as out. But nobody had read the call either, and the rules took the gateways' silence for their death.
From edition 4, an outage in the second half of the members' time explains that silence, and the poll fails as `LedgerUnavailable`. The cost: a dead committee goes unnamed if no gateway read its call and the ledger was out too. It got no miss before.

**A single replica, in a window of 2 s.** It [sends dealings on](stopped-replica-holds-dealings.md) after a second, yet 23 of 180 such polls named live members. To send them on sooner changed none: those members watched that replica, whose keepalives went on, and never heard of the draw. It now ends its members' watches too, while some poll's window is under 6 s. By its own knowledge of that, 6 still failed, since it had stopped before the request. So pongs now say so too, and none fails. Longer windows are left alone, since thousands who move cost the other replicas dear. `TestAReplicaThatStopsApplyingInAWindowOfTwoSecondsHasNoMemberNamed` shows it, and on whole nodes `TestAReplicaThatFallsBehindSendsMembersWatchesOnOnlyInAShortWindow`.

**What is left.** Replicas that are short of processors do none of this, on purpose.
A network's least window is 10 s by default, and no miss is counted for one of under a minute.

**Test.** `go test ./internal/lab/sim -run 'TestBugReplicasThatHangInAShortWindow|InAShortWindowOnAFarNetwork'`. The first fails without the fix. So does `TestReplicasThatHangInAWindowOfASecondBlameNoMember`.
It was not staged on real processes.
