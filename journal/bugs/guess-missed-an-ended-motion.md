# A vote for a motion that ended unseen was counted in another

**Found by.** An independent test of the core.

**Showed.** A gateway was cut off from the replicas while a short motion opened and ended. Members who reached only that gateway ran `vote` with a standing link. When the cut healed, their answers were counted in a long poll of the same roll.

**Cause.** A guess from an old list was held only against the polls that were unsealed when a fresh list came.

**Fix.** It is held against each poll that was open when it was made. A gateway lists those whose end it saw. That alone failed when the gateway was restarted to heal it, so the requester's last 50 polls are read too, if that can be done in half of the grace.

**Cost.** One more read of the ledger for each vote that was guessed in an outage.

**Left.** After such a restart, a motion that another account requested on the roll is still missed: `TestBugARestartHidesAnotherAccountsMotionThatEndedUnseen`. So is any, if that read runs out of time. The ledger lists no polls by roll, and each voter would have to fetch the proof of every poll that had just ended.

**Tests.** `TestAVoteForAMotionThatEndedUnseenGoesToNoOther`, `TestARestartHidesNoMotionThatEndedUnseen`

## The same cut lost changes at the sound gateway

**Showed.** With both gateways in reach, a vote took 15 s, and `vote --change` 30 s. Four of 16 changes near a close were given up, with a warning.

**Cause.** The guess and the look-up of the last vote each waited 15 s for a gateway that kept saying `Unavailable`.

**Fix.** A guess does not wait for it. A poll that only the old list has must instead be proved to have ended, which also shows up a liar that hides it. The look-up waits 5 s. In the tester's script, votes now take about a second, and changes 7 s.

**Test.** `TestAGatewayThatIsCutOffHoldsUpNoVoteAndStillShowsUpALiar`

**Left.** Reading a roll and requesting a poll still wait for that gateway, 24 s in all: `TestBugAGatewayThatIsCutOffStallsANewMotion`. A shorter wait for the roll would also give up a slow gateway's long history, and was not tried.
