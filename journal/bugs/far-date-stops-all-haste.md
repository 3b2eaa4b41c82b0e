# A gateway's date in the year 9999 stopped a voter from hurrying

**Found by** a review of [the fix for slow clocks](slow-clock-waits-at-hung-gateways.md), which made it. Version 4.0 does not have it.

**How it showed.** Two of three gateways swallowed ballots, and gave that date. Twelve voters ran `vote` 12 s before the close, and none was counted. With a date one day ahead, all were.

**Cause.** Go's longest duration is 292 years. The date's lead was cut to that, and adding V made it negative. So the close seemed centuries away, and the voter waited at two gateways for 30 s or more. JavaScript's numbers do not wrap.

**Fix.** The policy takes a lead of at most a century.

**Test.** `TestAGatewayThatLiesAboutTheTimeKeepsAVoterFromNoOther`.
