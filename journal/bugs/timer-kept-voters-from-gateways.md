# The timer kept an early voter from gateways that 3.1 reached

**Found by.** Its builder, who counted them, and [the review](../review-of-crowds.md).

**Showed.** A voter who came 290 s early, and whose gateways feigned a crowd, had tried 6 by the close. Version 3.1 tried 10. Behind gateways that swallow ballots it was 8 and 20. An honest gateway further on never heard of the voter, so nothing warned.

**Cause.** In the last 30 s such a voter went on as a newcomer would, and the time that they had waited was lost.

**Fix.** They keep the soonest time at which each gateway could have been tried with no timer, and catch up with that in the last 30 s. Their uploads catch up too, or the honest gateway would give them up while they waited 16 s at each swallower.

**Still open.** One honest gateway is promised to be enough, but a voter of the last 30 s gets past only a few that swallow their ballot. An independent review of version 4.0 pointed that out. No fix has been tried: going on sooner [costs a crowd dear](../review-of-crowds.md). `TestBugALateVoterDoesNotReachAnHonestGatewayBehindFourThatSwallow` is expected to fail, on the policy's model.

**Test.** `TestAnHonestGatewayIsFoundBehindAsManyFaultyOnesAsInVersion31`, and two vectors.
