# A gateway that has not heard of its drop gives tickets

**Found by.** An independent test of the core, on real processes.

**Showed.** The only gateway lost its link to the keepers. They replaced it 80 s before a close, and did not stop it. Five voters took its tickets and were lost, and the result was clean.

**Cause.** The rules forget a gateway that was dropped over a minute before the close, and a gateway gives tickets for however long it is out of touch.

**Open.** Three ways were weighed, and none has been built.

- No tickets after a minute out of touch would lose voters in every long outage.
- A warning on every poll that is open when a silent gateway is dropped would mark weeks of results for one dead machine.
- The other gateways could send the amendment's proof to the dropped one's URL until it has taken it. It would then refuse voters, and show them the new settings. This is the one to try. It does not help where only voters can reach it.

**Test.** `TestBugAGatewayThatHasNotHeardOfItsDropLosesVotersWithNoWarning` is expected to fail.
