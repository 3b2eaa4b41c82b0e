# A voter heard of a loss a minute late

**Found by.** An independent test of the runbook, once. It then showed in five of six runs on real processes.

**Showed.** `vote` got its answer 56 to 60 s after the ledger was back.

**Cause.** At a loss, or below the horizon, a gateway begins a new path for ballots. A stub that the old one held waited only for the gateway's end, and so for its whole minute. Below the horizon that could cost a timely vote.

**Fix.** The path's end sends it back too.

**Cost.** None.

**Test.** `TestAStubThatIsHeldAtALossIsSentBackAtOnce`. Three of three runs on real processes then ended within 8 s.
