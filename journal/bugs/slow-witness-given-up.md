# A liar was believed beside a slow gateway

**Found by.** An independent test of the mends of trust and mail.

**Showed.** With the honest gateway 1 s slow, `poll close` called a poll closed that took votes, in 8 runs of 8. `results` printed a result that a reset had undone, in 6 of 6.

**Cause.** A witness was given up when it became suspect, which takes one probe that is 0.6 s late, or one broken connection. The answer was not marked.

**Fix.** A witness gets 5 s or three tries, and the answer is marked if it gives none. The client remembers that a gateway hangs until it passes a probe, so it waits once.

To wait at every read would have put 10 s on a close and its result beside a hung gateway. So two things need no witness:

- That there has been no reset. If the second gateway is late, Q replicas sign a challenge, which names their era.
- A move of the close. The ledger refuses one that goes by an old record. Only the verdict that there is nothing to do waits.

A voter who lacks a ticket still gives a suspect up at once.

**Cost.** Beside a hung gateway, a command that reads an open poll, a roll or a balance takes 5 s, or half of its timeout.

**Tests.** `TestALiarIsNotBelievedBesideASlowGateway`, `TestASlowGatewayStillShowsAReset`, `TestALiarBesideASlowGatewayNeitherFakesNorChoosesAClose`, `TestAWitnessOutlastsABrokenConnection`, `TestAGatewayThatHangsIsWaitedForOnce`
