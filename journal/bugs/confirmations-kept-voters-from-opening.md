# Confirmations at a far gateway kept voters from opening their polls, with no warning

**Found by** an independent test of version 4.1 at its limits, on real processes.

**Showed.** One gateway was 300 ms from the keepers, and 230 members a second gave answers and named no poll. They waited up to 113 s, and 46 of 5,750 were told `TooLate` though they began up to 18 s early. No result warned.

**Cause.** Each [confirmation](liar-hides-a-voters-poll.md) held one of the gateway's few turns for a whole exchange with Q replicas. Those that waited filled the memory for calls, which opening a poll shared.
A reply of 51 bytes that was then evicted was charged its deposit of 256 KiB as unread, which barred its voter for half a minute. And no beat heard of a refusal.

**Fix.**

- A list of a roll's polls that reaches back at most five minutes takes no turn. The replicas still sign each voter's own challenge, so a liar gains nothing.
- Opening a poll has memory of its own. A request that turns out to need the keepers moves to the memory for calls.
- A reply whose size is known is charged that, and not its deposit.
- If the memory for pages, lists, opening or calls keeps turning away callers who hold little and have not stalled, for a second, that is a break in the gateway's evidence. The budget notes it, so it holds for every request that uses one of those.

| Option | Verdict |
|---|---|
| The replicas sign a tree of many challenges | It saves signatures, which were not what was short, and needs a new proof in the client |
| Charge nothing for any eviction | One who reads nothing is evicted too, and would use up the readers' rate |
| Note every refusal | One greedy caller could put a warning on any result |

**Cost.** A gateway may use 256 MiB more. A stranger can have more of these lists waiting at a replica, as many as the gateway's rate and memory allow.

**Left.** A voter's call that is refused for the rate is not noted. Opening a poll has no rate, but finding the ballot that a change replaces has. Nor is a shortage of the memory for calls while the gateway is out of touch with the ledger.

**Test.** `TestVotersWhoConfirmAGuessWaitForNoTurn`, `TestAMeteredRequestLeavesItsMemoryToThoseWithNoRate`, `TestAnEvictedReplyOfKnownSizeWastesNoMoreThanThat`, `TestOnlyACrowdOfNewcomersMakesABudgetShort`, `TestAShortageOfVotersMemoryIsADelay`. The refusal for the rate has `TestBugALookUpThatIsRefusedForTheRateLeavesNoWarning`.
