# A voter whose clock was slow waited at hung gateways until the close had passed

**Found by** reading, in an independent test of version 4.0.

**Cause.** Far from a close a voter waits at two gateways, for 30 s or more. How far it was went by the device's clock alone, and a gateway that hangs never says that the voter is late.

**Fix.** Each answer has a `Date`, and a voter has just fetched their poll. If that date is ahead of the device's clock, haste begins so much sooner. It still ends by the device's clock, so a gateway that lies about the date can only make the voter hurry, as it can by calling them late.
Gateways now let other sites' pages read that header.

**What is left.** A gateway that shows the poll with too early a date, or with none, leaves a slow clock as it was. So does a gateway of 4.0, for a page of another site.

**Tests.** `TestAVoterWhoseClockIsSlowHurriesByTheGateways`, `TestAGatewayThatLiesAboutTheTimeKeepsAVoterFromNoOther`, `TestTheLinkGoesByTheLastGatewaysDate`, and a vector.
