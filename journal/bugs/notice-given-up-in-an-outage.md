# A change with a ticket is given up 30 s into an outage

**Found by.** An independent test of the mends of notices and knocks, on real processes at e6c661f3.

**Showed.** With the shard or the quorum out until 45 s after the close, and G at 300 s, four changes of four from another device were lost, with a warning. None was if the outage ended at 20 s, or other voters' stores were failing. They were lost before a21e843b too.

**Cause.** A notice uploads nothing, so no store fails, and the gateway counts the time as room until it reaches V. It ignores `silentShards`.

**Fix.** A gateway has no room while its probes of a closed poll's shard fail. It now probes Q replicas too, since boxes that run apart answer while signers are lacking.

**Test.** `TestANoticeOutlastsALongOutage`, for each of the two.

**Cost.** One more question a second to Q replicas, while a seal is over a second late.
