# The timer kept an early voter from gateways that 3.1 reached

**Found by.** Its builder, who counted them, and [the review](../review-of-crowds.md).

**Showed.** A voter who came 290 s early, and whose gateways feigned a crowd, had tried 6 by the close. Version 3.1 tried 10. Behind gateways that swallow ballots it was 8 and 20. An honest gateway further on never heard of the voter, so nothing warned.

**Cause.** In the last 30 s such a voter went on as a newcomer would, and the time that they had waited was lost.

**Fix.** They keep the soonest time at which each gateway could have been tried with no timer, and catch up with that in the last 30 s. Their uploads catch up too, or the honest gateway would give them up while they waited 16 s at each swallower.

**Test.** `TestAnHonestGatewayIsFoundBehindAsManyFaultyOnesAsInVersion31`, and two vectors.

## A voter of the last 30 s

**Found by** an independent review of version 4.0. Such a voter got past only three gateways that swallow their ballot, since the wait for a receipt doubles. In a poll that can be closed early, so did one who came a minute before its close.

**Fix.** A voter who has waited 2 s sends the stub to the gateways that are left, 400 ms apart, and as late as will reach the last 3 s before the close. Their uploads then share out the time for which a gateway awaits them.
Beginning late keeps it from all who are served meanwhile. In a large poll it takes two gateways that hold the ballot: those hold only what they can soon store, so the stubs do not grow with a crowd.

**Cost.** If receipts take over 2 s in a poll's last seconds, its voters try more gateways, and some upload more often. The other 66 vectors, and the outcomes that the model's tests ask of crowds, are unchanged. Clients of 4.0 do not gain.

**Test.** `TestALateVoterReachesAnHonestGatewayBehindManyThatKeepThemWaiting`, and three vectors.

## Still open

Gateways that give a large poll's voter long pauses look just like a real crowd's. If every such voter tried all gateways, a crowd would [cost voters times gateways](backlog-near-a-close.md). That was weighed, and not run. `TestBugALateVoterOfALargePollDoesNotGetPastFourThatFeignACrowd` is expected to fail.
Uploads are at least 2 s apart, so only about 15 gateways that swallow them can be passed after the close. One beyond those has the stub, and warns. A close that is brought forward is not known to the voter in time.
