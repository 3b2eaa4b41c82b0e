# A voter needed the ledger before their first stub, and nothing warned

**Found by.** An independent test of version 4.0.

**Showed.** Timely voters were lost under a clean result, against P68, in two ways.

- With no fault, in an election of 60 contests at 80 ms, one `vote` took 12 to 17 s. Four members who began 6 s before the close were told that no poll was open.
- With the replicas down across the close, the page, `vote` on a terminal and Go's `Sheet` waited for details. So did `vote` with answers, once one of the member's contests had closed. Five of nine were lost.

**Cause.** `vote` fetched every open poll of the roll with its key, one after another, three times over. Only the ledger had details, and the records of closed contests. And each call noted its own failure for the seal, so the three that did not were silent.

**Fix.**

- A gateway keeps each unsealed poll's details. While one contest of an election takes ballots, it keeps the ended ones listed, with their records and details. After a restart it finds them in their requester's list.
- A roll's list gives each poll's limits and its election's nonce. Clients fetch only the polls that admit the pass, side by side and once, however many gateways list them. A lie in either field only leaves a poll out, which a list could always do.
- A sheet is made from a list that may be old, as a lone poll already was. Its stubs go at once, and its ballots when the replicas show that nothing else was open. A voter who has seen the questions needs no such check.
- One interceptor, `gateway/lookups.go`, notes every call for which a voter may be waiting. It knows most by their shape, and any other by a header that the Go client sets. Only a fault that the gateway sees for itself counts.

**Cost.** Up to 64 MiB more in a gateway, and one download of each poll's details. Beyond that bound the least used come from the ledger, and the result warns if they fail. A list is about 25 bytes longer for each contest.

**Measured.** From the start of `vote` to its first stub, for a member with two contests. The profile is standard, and a proxy before each of two gateways adds 80 ms to every exchange, but none to a handshake. All of it ran on three cores of a busy machine, against gateways of 4.1.

| Contests | The command of 4.0 | Now |
|--:|--:|--:|
| 60 | 11.5, 11.6 and 11.6 s | 0.54 s three times |
| 256 | 58.6 s (one run) | 0.53, 0.54 and 0.56 s |

That is six exchanges in a row: the roll's number, its list, the records, both gateways' lists, and the details. The targets were 1 s and 3 s.

**Not chosen.**

| Option | Why not |
|---|---|
| A signed "I am here" from every client | Whoever only looked would leave a warning |
| Count every failed `GetJob` and `ListJobs` | Consoles make them all the time, so every outage at a close would warn |
| The gateway filters the list by the voter's cell | Older gateways refuse a field that they do not know, and a meeting's pages share one answer |
| A mark in the page's URLs | Its one call to the ledger, a search by title, can be known by its shape. That covers the pages of 4.0 too |

**Left.** Beside gateways of 4.0, the clients still need the ledger for details and closed contests. A contest that ends, or is still making its key, in the moment before an outage is not in memory: its members wait, and the result warns.
A lab run of 4.0 lost 14 voters unwarned whose first try came 0.2 s before the close or later. That was not reproduced. A gateway cannot know of a voter who has sent nothing.

**Tests.** `TestAMemberFetchesOnlyTheirOwnContests`, `TestNoWayToVoteInAnElectionNeedsTheLedgerBeforeItsStubs`, `TestATerminalShowsDescriptionsWithNoLedger`, `TestABallotOfContestsGetsItsTicketsWithNoLedger`, `TestAnElectionOnAnOldListGetsNoAnswersThatMayBeAnothers`, `TestAnyLookUpOfAVoterThatTheLedgerFailsWarnsAndNoOtherDoes`, `TestBadRequestsInAVotersNameLeaveNoWarning`
