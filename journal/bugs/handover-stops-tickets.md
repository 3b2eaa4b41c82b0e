# Voters who came in a handover's pause got no ticket

**Found by** an independent check of a record of clients' requests, on real processes.

**Showed.** The replicas stood still for 6 s as an era began. All who came 0.9 to 4.9 s before their close were told `TooLate`, with 300 s of grace unused. The results warned, and named the gateways.
The same outage with no handover lost nobody. With no fault the pause was 0.5 to 0.9 s, and 3 of 12 polls that lost nobody named a gateway.

**Cause.** A gateway kept its copies of open polls by era. Once it knew of the next it found none, and a new one needs that era's first checkpoint. So a voter could not open the poll.

**First fix.** The gateway waits 0.4 s for a new copy, and then gives its last one. It looks back past handovers, and never past a reset with loss. It checks stubs with that copy's key too.
No client has changed. One that has yet to hear of the handover takes the copy, as it would have a moment before, and learns of the era from its receipt.
In the same case, those who came 2.4 and 4.4 s early with the founding genesis file were counted. One who came 0.4 s early was not.

**Cost.** Until the gateway has a new copy, opening a poll takes 0.4 s more, and a client that refuses the old one downloads it at each try.

**What it left.** A client that knew of an era [acted on no earlier checkpoint](../../docs/eras.md), so it refused the copy, and tried again until the pause ended.
That was true of a command or a program that fetches its genesis then: an independent test of the fix lost 5 of 5, with a warning.
We had thought it true of the page too, but the page's genesis has no eras, and 20 of 20 that were loaded in a pause were counted.
The gateway cannot tell which kind it has answered. So it logs each such answer as a missed look-up, and a result whose close was within 3 s names it, even if nobody was lost.
In that test, on a crowded machine, 12 of 12 results named it though their closes came 5 to 15 s after the pages were loaded. That was not traced.

**Second fix.** A voter's client takes the old copy as *provisional*, unless a second gateway has a present one. It makes the ballot, and sends only the stub, which gets the ticket.
Once the new era has signed, Go verifies the ballot under the key that this proves, and JavaScript compares the digests of the poll and its key. Only then is it uploaded. So retired keys can waste a voter's try, and read nothing.
The doubt is saved with the ballot: by the command in a `.provisional` file, and by the module in the sealed ballot itself, after its bytes. It was among the tickets at first, so a program that had saved only the ballot, as the guide shows, uploaded it unchecked after a restart. Go could have checked every saved ballot instead, but a liar could then withhold an ended poll's key, and leave no safe answer.
Gateways still count such an answer as a missed look-up, since clients of 3.1 refuse it.

**Options that were weighed, and not built.**

- Clients simply take the last era's proof of a poll. Q retired keys and one gateway could then, at any later time, give a voter a key of their own and read the vote.
- Gateways hand out the last era's genesis until the pause ends. Each page that was loaded then would believe the retired keys, which today it refuses.

**Tests.** `TestAVoterWhoComesInAHandoversPauseIsCounted` fails without the fix. `TestAVoterWhoRefusesTheLastErasCopyIsNotLostUnwarned` guards the warning. `TestAVoterWhoKnowsOfAHandoverIsCountedInItsPause` and `TestABallotOfThePauseIsNotUploadedUnlessThePresentEraProvesItsKey` hold the second, and `TestTheModuleGetsATicketUnderTheLastEraAndUploadsUnderThePresent` its JavaScript.
