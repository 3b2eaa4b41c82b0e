# A holder's proxies waited for the receipt of their own vote

**Found by.** An independent test of version 4.0.

**Showed.** The holder of two proxies ran `vote` on a terminal 8 s before a motion's close, while the ledger was down. Their own vote got a ticket. They were asked for the proxies only after its receipt, which came after the close. The motion was carried 2–1 where it would have fallen 2–3, and the result was clean.

**Cause.** `castHeld` ran each vote to its end before it began the next.

**Fix.** Each vote has its own goroutine, and the next is asked for as soon as its ballots are on their way. What it then has to say is held back, so that no receipt lands in the middle of a question. The receipts follow at the end, each under its giver. A member for whom no listed poll is open would wait for the ledger, in case the list is old. A holder is told so at once instead, since the next giver may have one. The page already sent them side by side.

**Cost.** A refusal of the first vote is shown only after the last has been answered.

**Tests.** `TestAHoldersProxiesAreSentBeforeAnyReceipt`, `TestAHolderWithNoContestOfTheirOwnWaitsForNoLedger`
