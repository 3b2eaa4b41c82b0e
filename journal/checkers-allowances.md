# What the checkers still allow

A review listed each allowance that the checkers gained while version 3.0 was built. An allowance that outlives its bug hides that bug's return, so we went through them.

## Taken back

| Checker | It allowed | Now |
|---|---|---|
| simulation | A sound gateway named as out of reach, if another was cut off | Never. A gateway that was cut off is no witness |
| outside | The same, if another had any fault | Only beside a liar |
| lab | `LedgerUnavailable` below the minimum, for any seal at the deadline | Only if a replica was under a fault when the last moment came, or later |

That last reason is right: voters enough may have been waiting, and `TooFewBallots` would blame the turnout. A late seal was already caught by the limit on time, except in windows of a few seconds.

## Kept

| Checker | Allowance | Why |
|---|---|---|
| lab | The seal is 15 s later if every gateway was out | It is the rule for short windows, and saves voters |
| lab | That wait counts only time with a quorum, and applies to gateways that all came back under 3 s before the close | The promise has always said so, and the checker was wrong. Seeds 44047036 and 43020536 showed it |
| lab | `TooEarly` for a change whose parent has no receipt; voters keep their tickets | The checker was wrong. Real clients do so |
| lab | A replaced keeper may go unpaid; Q lost disks excuse all of a poll's ballots | No bug was behind them. They are gaps in the checker |
| trials | `loss` trusts the last box's list | Nothing else knows what that box had synced |
| trials | The liar gives no ticket after the close | Clients still check no ticket, so it would turn `TooLate` into `NotCounted` |
| simulation | A dead committee's 5 s, and the limits on the tally | [Open bugs](../docs/known-issues.md) |
| simulation | A slow voter's stub takes no time | Its windows are under a minute, where the seal has no time for doubt |
| simulation | A close is put off by only 1 s beside a struck gateway; the organiser asks again after `Stale` | A request cannot pass a cut sooner, and the real client asks again too |
| outside | A handover's pause | An open bug |
| outside | `Underpaid` while a keeper is added | The product [still does that](bugs/audit-stopped-at-a-handover.md) |
| outside | A floor is deleted before a reset after a liar | The runbook still says to |
| outside | A liar may hold a poll, and accuse any gateway | No rule can tell it from an honest one |
| outside | `unavailable` after the retention; any fault excuses a club's poll; a keeper's syncs count | No bug was behind them |

## Added in version 4

All are the lab's. [The outside check's](outside-check-allowances.md) are on its own page.

| Allowance | Why, and its bound |
|---|---|
| A key is owed only while the poll's shard has Q boxes | From edition 5 dealings go through them |
| A crowd that the log shows puts a poll's last moment off | The rule's, by at most a quarter of the decryption window. Some voter of the shard must have waited in it |
| A seal may say that the poll was full | Only if some ballot was refused as `OverWeight` |
| A request's own draw window replaces the network's | The rule's |
| A warning with no fault, if in the last minute a voter of any poll took over W to open it, or one of its own slept and had no receipt W before the close | The promise says so. In return every timely voter who is lost needs a warning |
| A sleeper is owed a receipt only if they woke W before the close, or had a ticket and woke before the seal. Their wait counts from waking | The promise says so |
| The lab is late by when a voter began, and not by when the ballot was sent | A voter with a device opens the poll first, and that wait is the network's. A lab that is slow to make those ballots is not seen |
| Making a roll is charged | Exactly its price |
