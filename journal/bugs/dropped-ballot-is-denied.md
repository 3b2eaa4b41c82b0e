# A counted ballot was denied once its row had been dropped

**Found by** [the ninth outside check](../outside-check-9.md), whose first run with a short retention never finished. Each ballot that it sent again after the retention was `Unavailable` for 90 s.

With `drop-history`, which is the default, replicas answer `Gone` for a receipt. The casting path had been written when receipts were kept for good. Three faults followed, and the first hid the second.

| Where | What a voter met | Now |
|---|---|---|
| Gateway | It took `Gone` for a passing failure, and asked again for ever. So it did for a change's parent | `Gone`, on the word of Q replicas |
| Go client and module | `Gone` with a ticket became `NotCounted`: "the poll was sealed without it" | that also takes `NotFound` for the receipt |
| Voting page | `Gone` had the words of `TooLate`, that no ballot of theirs was counted. A voter who opened their link again would get those. This one was seen by reading | words of its own, written by a model in all six languages |

No tally or saved receipt was affected.

**Tests.** `TestACountedBallotIsNotDeniedOnceItsRowIsDropped` gave `Unavailable` before the first mend, and `NotCounted` before the second. The module's is "a receipt outlasts its poll".
