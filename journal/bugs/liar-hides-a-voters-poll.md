# A voter's only gateway can hide their poll

**Found by.** Reading [an earlier fix](guess-missed-an-ended-motion.md). A test then showed it.

**Showed.** Two motions of a standing roll are open. A member runs `vote` with answers and names no poll, and reaches only one gateway, which lies. It lists just the other motion, and the answers are counted there. The command does say which poll that was.

**Cause.** Each poll on a list is proved, but nothing proves that the list is whole. A second gateway shows up the lie, if the voter can reach one. The page and a terminal show the question first, so they are safe.

**Fix.** For a poll of edition 6, a list that only one gateway gave makes the choice a guess, even on a network with no other. The stub goes at once, as before. The ballot follows when Q replicas have signed, for the voter's challenge, which polls admit them and have been unsealed since the guess.
Any one gateway can bring that, so the voter no longer waits for a second. In an outage they hold a ticket and wait for the ledger, as with an old list.

| Option | Verdict |
|---|---|
| Upload nothing on one gateway's word | Every such voter is lost while one of two gateways is down, and a network may have only one |
| Prove every number since the roll's | That is all the network's polls, and the liar can stop before the last |
| Q replicas sign the list, in any edition | A liar says that the replicas run 4.0, and cannot sign. A client must believe that, or lose its voters during an upgrade |
| Each request's leaf names the roll's open polls | It shows the earlier ones, and the liar hides the later |
| **Q replicas sign it for polls of edition 6** | **Chosen.** A poll's proved record has its edition |

The replicas leave out other constituencies' contests themselves. A gateway's word for that would hide a poll just as well, and proving each would cost a voter up to 255 records.
Each also signs its time. A voter's slow clock would otherwise make a rival of the motion before, and refuse votes that 4.0 took.

**Cost.** On a network with one gateway, such a vote takes one more round trip before its upload, and a read and a signature from each replica. A gateway of 4.0 cannot bring the signatures, and a liar can pass for one. So a voter who reaches only that is told to name the poll, and nothing is cast. Two such gateways still do.

**Left.** A liar that shows only a poll from before edition 6 can still hide others, until those polls have ended. So can two liars together.

**Test.** `TestALiarThatIsAVotersOnlyGatewayHidesNoPoll`, `TestTwoGatewaysOfVersion40StillConfirmAGuess`, `TestASlowClockMakesNoRivalOfAMotionThatHadEnded`
