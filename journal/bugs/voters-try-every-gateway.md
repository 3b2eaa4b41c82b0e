# With many gateways, voters tried them all, and the network never recovered

**Showed.** On many machines, with 16 gateways and 8,700 ballots a second. After 11 s with no quorum, receipts fell to a tenth for good, and 238,741 owed ballots were lost. Gateways were 90% busy with stubs, and boxes idle.

**Cause.** A gateway that is slow or full looks like one that has failed, and only their number bounded how many a voter tried. Every test of overload had four at most.

**Fix.** From the fifth on, each waits longer than the last, and longer still in a crowd. Gateways that refuse connections do not count. A stub that is refused as `Overloaded` is taken as word of a crowd.

| One voter's stubs, with 16 gateways that all | Before | After |
|---|--:|--:|
| remember no more voters, for 30 s | 496 | 39 |
| lag by 10 s | 28 | 11 |
| give pauses of 25 s, for 100 s | 32 | 24 |

**Cost.** With five of six gateways hung, a receipt takes 8.3 s, and took 5.3. A first try had no cap on the wait, so that four liars could keep a voter from a fifth gateway for four minutes. Now they gain 16 s, as they could before, and five gain 24 s more.

**Left.** In that run about 1,000 lost voters were refused as `TooLate`, and not `NotCounted`, by a gateway that had given them a ticket. The likely cause is a request that was sent before the ticket came, and read after the seal. The client still says `NotCounted`.

**Test.** Those stories, in `go test ./internal/net/casting -run TestStories`.
