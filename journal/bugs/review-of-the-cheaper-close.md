# A review of version 4.1's cheaper close

Someone who had not written them read four changes, and tried them: [boxes that tell members](../boxes-tell-members.md), [the ration of detours](copies-through-the-replicas-crowd-out-the-work.md), [totals in convoys](../batches-in-a-close.md) and [news for observers](../news-from-the-log.md).

## Found

[Rationed shares waited past their poll's deadline](rationed-shares-outwaited-their-poll.md). The failure is mended, and so is most of the delay.

## What held

| On | Tried | Outcome |
|---|---|---|
| Processes | 200 polls of 4 of 7 closing together, with every replica of 4.0 and all other nodes of 4.1 | The lab's checker passes |
| Processes | The same, with one replica, box and gateway, and half the operators, of 4.0 | It passes |
| Simulated time | 130 polls at 80 ms, beside a box that keeps news back, or a paused keeper | Shares took at most 2.2 s |
| Simulated time | The same beside a box that falsely says that it has logged shares, with or without a paused replica. Its polls were too few to keep up the rush | At most 5.2 s |
| Simulated time | A rush of 52 polls, with a handover, a reset with loss, or a restart of all boxes or all members | Each poll ended as it should, and every secret was erased |
| Simulated time | An observer of a poll that is cancelled, beside a gateway or replica that is cut off, or after the gateways were down for 70 s; and a reset | It heard within 3 s. Of a poll that the reset had lost it heard after 56 s, at its next recheck |

By reading only: no box can splice a second total or a false end into a member's record. A box that takes back a total's bytes only has another asked for them, and what each box can have a replica keep is bounded. A result's warning follows from its seal, whatever notes are kept back.

## Not tried

- Lying boxes and gateways as separate processes, and a box that floods a replica with totals.
- Operators of 4.0 under edition 6, other than by the repository's own test.
- The console, a meeting and callbacks themselves. They wait through the same observer.

## Leads

- A member that listens at a box keeps that stream if the close is then put off, however far. Each takes one of its operator's 1,000 places.
- An observer drops a sign of missed news that comes within 2 s of its last look-up. Before the close, its next recheck may be a minute away.
