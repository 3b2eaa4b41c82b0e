# A replica waited for ever for fences

Both cases were found by reading and shown in the simulation. Each stopped the ledger while Q replicas were up and in touch. Neither lost anything.

| Case | Cause | Fix | Test |
|---|---|---|---|
| At 4 of 6 one is down, one restarts, and a third dies just after answering it | That answer still counted as an open one's. So the gate asked for a marker, which three cannot commit, and never for fences | The gate also goes by whom it still hears | `TestAPeerThatAnswersAndDiesLeavesTheGateToTheFences` |
| At 3 of 4 one restarts, and the one with the best log reaches only a single peer | That peer heard three that could sign, so it raised no fence, to spare them an election. They had no leader | It raises one after 2 s with no leader | `TestAMajorityWithNoLeaderRaisesFences` |

Both fixes only change when a fence is asked for or raised. What a replica needs to pass the gate is as it was.
