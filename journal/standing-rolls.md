# Standing rolls in the organiser's store

A pass served one poll, so a meeting needed a new link for each motion. The ledger's standing rolls know only numbers and generations. The store must keep one person from getting two numbers, whatever is lost or restored, for up to 16 million members.

## Where a roll lives

Importing, mail, letters, lists and backups all go by a poll. Tables of its own would have meant each of them twice. So a roll has a row among the polls, which asks nothing and never closes, and its polls share its members.

A poll's own changes were not reused. They hold the whole roll in memory, replace one link at a time, and have no leaving or new weights. The command also writes no register file for a roll, since that would be the whole roll again at each change.

## A stale copy

| Option | Verdict |
|---|---|
| Take the organiser's word for what was missed, as for one poll | no: a poll's mistakes end with it, and a roll's would not. Nor could weights be checked |
| Refuse it for good | safe, but one lost laptop means new links for all |
| Refuse it until its list has the ledger's digest | chosen. An edit that leads to that very digest is entered with no write, so `roll update` mends a copy, and proves that it has |

The digest is a keyed hash of the XOR of each member's keyed hash, so it is made in one pass and follows each change at no cost. It leaves out generations, which the ledger has.

One who leaves keeps their row, with weight 0. Deleting it would give them a new number on their return, and a second vote in an open poll.
For the same reason `roll update` refuses a file with both leavers and newcomers while a poll is open: that is how a changed address looks.

Leaving is never refused, though it can make a weight rare. The next poll is refused instead. Joining is refused if an open poll has no room, since whoever voted last would be turned away.

## Ten million

The target is ten minutes and 1 GB. A pass takes two multiplications on the curve, 61 µs here, so three cores need at least 203 s.

The file is read three times: to check it, for its digest, and into the store. Keeping it in memory would take 578 MB as text alone, and a spool would leave names in a temporary file. Each part goes through the ordinary reader, and repeats between parts are found from 8 bytes a member.

| `roll create`, with names, addresses, weights and groups, on three cores of a crowded EPYC; one run each | Wall | CPU | Memory |
|---|--:|--:|--:|
| 1 million, first version, beside builds | 102 s | 138 s | 278 MB |
| 300,000, first version, which would make 720 s for ten million | 21.7 s | 37 s | |
| 10 million: 6.3 GB of passes, and a store of 1.0 GB | **543 s** | 1,178 s | **417 MB** |

We guessed that signing was all that mattered. The profile showed a third of the work on one core, with the others waiting. Plain digits now skip the patterns for weights, which were 8% of the CPU, and parts are read and signed in a pipeline. The two were timed only together.

What is left: each new poll or change reads every member. `poll create --roll-id` took 69 s on ten million, beside other work. A stored digest and crowds would mend that. `roll invite` and `roll voters` still hold the whole roll in memory.
