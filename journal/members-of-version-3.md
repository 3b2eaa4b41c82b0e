# What a member of a poll of version 3 does, and when

## The problem

In version 2 a member made an anchor near the close, so that its share would be quick, and again at the end of its epoch, so that it could erase its key. Each anchor was a proof, a blob and a log entry, and the ledger handed out turns for them.
In version 3 [the summed slice does the anchor's job](../docs/cryptography-3-committee.md): at 11 of 21 a share is 49 KB against 46, and a dealing is 23% smaller. Members also stop seeing ballots, and closes can move.
That left open when a member should open its slice, tell the ledger, and prepare.

## Choices

The costs of the cryptography are from that page's benchmark. Times of whole polls are simulated, with round trips of 20 ms, and so leave computing out. Nothing here was timed under load.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| When to open the slice | At the key | Near the close, or at the epoch's end | Opening takes 0.27 ms, but needs t dealt slices, up to 320 KB at 11 of 21. Draws are paced and closes are not. A spare then needs only the total |
| When to note that it is stored | Once the epoch is over, while its key is still on the disk | After each opening | That would be n entries a poll, more than its dealings, and would free nothing in a poll that ends within its epoch |
| How to outlast a replica that drops the note | Send it again to another, after 10 s and then at doubling pauses, until the key is erased | Asking Q replicas whether it is there, as for an anchor | A note has no proof to make, and a repeat makes no entry. So sending is cheaper than asking |
| Who prepares | The t dealers and two more, by the proved record | Turns from the ledger, as for anchors | Preparing writes nothing, so there is no load on the ledger to pace. The price: a dead member keeps its place. At 4 of 7, with three of the six dead, the poll ended 300 ms after its total |
| What if the close is put off | Drop the prepared share | Keep it | It holds 1.7 MB, perhaps for months, and takes 7 ms to make again |
| How to know that short keys are taken | From the genesis, or any proved poll of edition 3 | Asking Q replicas at each rotation | A long key is taken in every edition, so not knowing costs only 26 KB |
| How much of the keys folder to read back at each heartbeat | The epoch keys and 16 openings in turn, and all once one is damaged | All, as before | Every seat now has a file of some 50 KB |

## A close that a replica hides

An operator watches one replica, and asks others only when news is overdue. In version 2 it always knew when that was. The first draft here assumed the same, and was wrong: a watched replica can leave out a move to
an earlier close, and all that follows. The member then sleeps through the decryption, and a poll with counted ballots fails.

| Option | Verdict |
|---|---|
| Each seat asks another replica a few times a window, from the earliest close on | Work for every open poll, on a timer. And a poll in which everybody has voted may close before its earliest |
| Each operator lists its open polls at each heartbeat | By arithmetic, 42,000 records a second for 20,000 polls of 21 |
| **The answer to a heartbeat names moved polls that are near their close** | Chosen. Heartbeats already go to k replicas in turn, and a poll that has not moved costs nothing |

The hint is believed only with the log's proof. With every member's watch showing nothing, and a window of 60 s, the poll now ends 35 s after its total: as before, members look elsewhere once the seal is overdue.
A hint can take k heartbeats to come, which is under 30 s by default. So a poll with a much shorter window can still lose those members that watch a liar.

A second wrong guess was that watchers heard of a move at once. The replica took it for a change of turnout, which members and observers are never sent. It now goes out like a new stage.
