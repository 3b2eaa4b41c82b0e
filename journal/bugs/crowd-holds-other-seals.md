# One poll's crowd holds other polls' seals

**Open. Found by** an independent test of version 4.0.

**Showed.** While 20,000 voters with their own connections opened one poll, ten others whose voters all had receipts were sealed 30 s after their closes, and warned.

**Cause.** A gateway clears no poll while a connection from before its close waits in the lobby. It may be that of a voter whose ticket is from a gateway that has since failed, and nothing says so until its handshake is done.

No change was built, since each that was weighed narrows a promise.

| Weighed | Why not |
|---|---|
| The lobby holds no seal | A ticket holder whose gateway has crashed is then lost, where now they are counted |
| A rule by which the lobby's wait counts only if some gateway has failed, or has given a voter up | That covers crashes. But a liar could give a ticket, say that it awaits nobody, and so lose a voter whom one honest gateway now saves. It also needs a field in each beat, and an edition |
| Those from before a close go first | They are the crowd |

A poll in which no turn is left is already sealed without waiting.
With [stubs sorted on TLS](../stubs-wait-aside.md#on-tls-and-behind-nginx), one more run on a very crowded machine still had ten seals wait 30 s. At least 52 of other polls' 240 voters were too late, with warnings.

**Test.** `TestBugACrowdInTheLobbyHoldsOtherPollsSeals`, which is expected to fail. It contradicts an older test of the hold, as any mend at the gateway alone would.
