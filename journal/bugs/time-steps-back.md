# A step back of ledger time hung a gateway for good

**Showed.** After a correction of a second, with two members failing, the lines spun with the gateway's one lock held.

**Cause.** The pause before a member is asked again grew with the time since the first failure. That became negative, so the same members
were asked and failed for ever at one instant.

**Fix.** Neither that time nor a member's time to answer can be less than nothing, so a pause is always at least its least.

**Cost.** None.

**Test.** `go test ./internal/node/gateway/line -run TestBugAStepBackOfTheClockHangsTheGateway`
