# A voter's only gateway can hide their poll

**Found by.** Reading [an earlier fix](guess-missed-an-ended-motion.md). A test then showed it.

**Showed.** Two motions of a standing roll are open. A member runs `vote` with answers and names no poll, and reaches only one gateway, which lies. It lists just the other motion, and the answers are counted there. The command does say which poll that was.

**Cause.** Each poll on a list is proved, but nothing proves that the list is whole. A second gateway shows up the lie, if the voter can reach one. The page and a terminal show the question first, so they are safe.

**Not mended.** These were weighed.

| Option | Why it fails |
|---|---|
| Upload nothing on one gateway's word | Every such voter is lost while one of two gateways is down, and a network may have only one |
| Prove every number since the roll's | That is all the network's polls, and the liar can stop before the last |
| Q replicas sign the roll's list for the voter's challenge, before the ballot follows its stub | A liar says that the replicas run 4.0, and cannot sign. A client must believe that, or lose its voters during an upgrade |

The last would work with an edition 6, even one that changes no rule. A poll's proved record has its edition, so a client could demand the signatures for exactly those polls whose replicas can all give them.

**Test.** `TestBugALiarThatIsAVotersOnlyGatewayCanHideTheirPoll`
