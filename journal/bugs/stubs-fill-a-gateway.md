# Four polls' stubs shut all other voters out of a gateway

**Showed.** Even whole ballots of other polls were refused as `Overloaded`. Their voters got no ticket, so no seal would have warned.

**Cause.** One after another, four polls get 1, 1/2, 1/3 and 1/4 of the 131,072 places, and there are never twice as many. A silent voter was kept for over 90 s. By arithmetic, 2,800 stubs a second kept it full.

**Fix.** Above one and a half times the places, a poll with its share forgets each voter who has been silent for W. Its beats count them as given up.

**Cost.** That poll's result warns of them even if they are counted later. To keep the memory full now takes a stub for each place every 3 or 4 s.

**Test.** `go test ./internal/node/gateway/casting -run TestStubsOfSomePollsShutNoOtherOut`.

**Stubs that keep coming** were then found, by an independent reading of this page, to shut a fifth poll out all the same. Now a poll with less than its share takes the place of such a voter, if that has nothing under way and over a minute until the close (`TestStubsThatKeepComingShutNoOtherPollOut`).
At first, voters nearer their close kept their places, since they hold tickets, so polls in their last minute could still fill the memory.
Now they lose them too, but their poll is not cleared until W after they are due back. That takes one time for the poll, and no memory for the voter (`TestPollsInTheirLastMinuteShutNoOtherOut`).
