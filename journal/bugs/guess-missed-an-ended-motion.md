# A vote for a motion that ended unseen was counted in another

**Found by.** An independent test of the core.

**Showed.** A gateway was cut off from the replicas while a short motion opened and ended. Members who reached only that gateway ran `vote` with a standing link. When the cut healed, their answers were counted in a long poll of the same roll.

**Cause.** A guess from an old list was held only against the polls that were unsealed when a fresh list came.

**First fix.** It was held against each poll that was open when it was made, as far as a gateway had seen those end. That failed when the gateway was restarted to heal it, so the requester's last 50 polls were read too, for half of the grace.
That still missed another account's motion, and any motion if the read ran out of time. So a guess stood when nothing was known.

**Fix.** Replicas list every poll of a roll that has been unsealed since a time. Only the stub is sent until one gateway has given that list whole, however long that takes, and a second has half of the grace to add to it.
The ballot goes only if no other was open *at the guess*. "Exactly one poll since then" was the first proposal, and would refuse good votes whenever the next motion is scheduled or opens.

A vote that is run again, after a first try that reached nobody, had the same hole with no cut at all: its motion had ended, and a long poll was the only open one. It is now a guess as of that first try.

**Cost.** One read of the ledger for each vote that was guessed.

**Left.** A list has no proof that it is whole, so before [edition 6](liar-hides-a-voters-poll.md) a voter who reaches only a liar can be misled. Nodes of 3.1 cannot give one, and beside them the first fix applies, with no limit on its time. It still misses another account's motion: `TestBugNodesOfVersion31HideAnotherAccountsMotion`. To refuse every guess there would lose each voter who comes in an outage during the upgrade.
The JavaScript module and the page guess nothing: a program names its poll, and the page shows the question.

**Tests.** `TestAVoteForAMotionThatEndedUnseenGoesToNoOther`, `TestARestartHidesNoMotionOfAnotherAccount`, `TestAGuessIsNotUploadedOnAListThatIsCutShort`, `TestAVoteRunAgainAfterItsMotionHasEndedGoesToNoOther`

## The same cut lost changes at the sound gateway

**Showed.** With both gateways in reach, a vote took 15 s, and `vote --change` 30 s. Four of 16 changes near a close were given up, with a warning.

**Cause.** The guess and the look-up of the last vote each waited 15 s for a gateway that kept saying `Unavailable`.

**Fix.** A guess does not wait for it. A poll that only the old list has must instead be proved to have ended, which also shows up a liar that hides it. The look-up waits 5 s. In the tester's script, votes now take about a second, and changes 7 s.

**Test.** `TestAGatewayThatIsCutOffHoldsUpNoVoteAndStillShowsUpALiar`

**Left.** Reading a roll and requesting a poll still wait for that gateway, 24 s in all: `TestBugAGatewayThatIsCutOffStallsANewMotion`. A shorter wait for the roll would also give up a slow gateway's long history, and was not tried.
