# One organiser's gateways could shut another's out of a member

**Showed.** 32 gateways began calls and never ended them, or broke them off and began again, or read no answer. Each way, none of an honest
own gateway's 200 batches was signed. Replies were outside the budget: eight gateways that read none held 256 MiB, with a budget of 32.

**Cause.** The room that polls' own gateways share went to whoever came first, for up to a minute, at the price of a header.

**Fix.** When there is no room, the gateway that has kept the member waiting longest loses its stream, if that is a second longer than the
caller has. Time spent on the member's own work does not count. Each stream that ended while it held room counts as a second, so hanging
up in time gains nothing. A large reply takes room too.

**Cost.** While the budget is full, an honest gateway on a slow link, or one whose streams have often broken, can lose its stream. Gateways that
send whole batches faster than the member verifies them can still fill the budget. That takes a flood of the member's processors.

**Test.** `go test ./internal/net/stream -run 'TestBugGatewaysThatHoard|TestBugRepliesKeep'`.
