# The seal came while voters with tickets were on their way

**Found by** independent tests of clients' histories and of the ballot's path, and a review of the design.

**Showed.** The only gateway crashed a second before the close and was back in 2 s: 5 of 12 holders of its tickets were lost. With every gateway out for 25 s, 24 were. An outage of 302 s sealed a poll that had 12 hours.

**Cause.** A new run inherited the steadiness of the dead one. A lapsed run held nothing. W, the 15 s for absent gateways, and G all ran on through outages.

**Fix.** [Edition 4](../edition-4.md): each run must be live for W, a failed one holds the seal for D, and only served time counts.

**Cost.** After a gateway's fault a default poll is sealed 27 s later, and with no gateway up to five minutes later.

**Test.** `TestInDoubtTheSealWaits`, `TestAShortWindowHasNoTimeForDoubt` and `TestOutagesSpendNoneOfTheSealsTime`, in `internal/protocol/rules`.
