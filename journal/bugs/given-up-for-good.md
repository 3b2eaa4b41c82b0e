# Three errors in the count of voters who were given up long ago

**Found by.** A review, by reading, of the changes that made gateways remember [silent ticket holders](silent-ticket-holder.md) and [those whom a cap kept out](turned-away-with-no-warning.md). What used to fade within a minute now lasts until the seal.

| Showed | Cause | Fix |
|---|---|---|
| A member is refused as `OverWeight`, gets a pass with the right weight, and is counted. The result still warns that they were given up | Nothing took that count back | Their row does |
| A voter with a new link gets a ticket and leaves. Somebody then tries the old link, and the result is clean | Any pass of that number took the voter's place, and was then barred | The generation is remembered, and an older one takes nobody's place |
| A voter changes their vote twice in 90 s, and both are counted. A gateway that had the first notice, and only the second change, warns | One mark for the whole voter said that a notice's change may have gone elsewhere. The next notice or change cleared it | Each notice has its own |

The third takes a voter who moves between gateways. Eighty voters on real clients, who changed their votes once or three times, with and without an outage, did not meet it.

**What is left.** In edition 5 the ledger's own count of refused ballots is not taken back.

**Tests.** `TestAVoterWhoIsCountedWithALowerWeightLeavesNoWarning`, `TestAnOlderLinkDoesNotEndTheWarningOfItsSuccessor` and `TestASecondChangeDoesNotBringBackTheNoticeOfOneThatWentElsewhere`.
