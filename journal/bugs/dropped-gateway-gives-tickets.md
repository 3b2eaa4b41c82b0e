# A gateway that has not heard of its drop gives tickets

**Found by.** An independent test of the core, on real processes.

**Showed.** The only gateway lost its link to the keepers. They replaced it 80 s before a close, and did not stop it. Five voters took its tickets and were lost, and the result was clean.

**Cause.** The rules forget a gateway that was dropped over a minute before the close, and a gateway gives tickets for however long it is out of touch.

**Fix.** Every 3 s the other gateways send the proof of the settings to a dropped one's URL, until it has taken it, or no poll that it may know is unsealed. A successor that starts later finds the URL in those polls' records. The dropped one then refuses voters, and still gives them the poll, with the settings that lead to the others. Without that, a voter who knew no other URL could not open the poll at all.

Two other ways were not chosen.

- No tickets after a minute out of touch would lose voters in every long outage.
- A warning on every poll that is open when a silent gateway is dropped would mark weeks of results for one dead machine.

**Still open** if only voters can reach it, if it runs 3.0, or if a handover that it has missed keeps it from checking the proof.

**Cost.** A dead gateway's URL is tried for as long as such a poll is open.

**Test.** `TestAGatewayThatIsDroppedWhileCutOffIsToldByAnother`. With the other gateway cut off too, `TestBugAGatewayThatHasNotHeardOfItsDropLosesVotersWithNoWarning` is expected to fail.
