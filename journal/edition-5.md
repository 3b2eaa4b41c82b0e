# Edition 5: its formats, and how it was kept off

Several people built on edition 5 at once, so its number and its fields landed before its rules were whole. It is now on.

## How it was kept off

`rules.LatestEdition` stayed 4. That is what every node reports, so no network went on to edition 5, and
`genesis.NewEdition` stayed 4, so no command founded one in it. A test founded one by setting the genesis's edition.

| Option | Verdict |
|---|---|
| A flag or an environment variable | A switch in the product, with which a keeper could begin rules that will change |
| A build tag | The usual tests would never play it |
| Run edition 5 whenever the log begins it | If a later build began the finished edition, a replica of this one would run the draft beside it, and go astray where it should stop |
| **Run it only in a network that was founded in it** | **Chosen** |

Its fields are numbered from 300 in older messages, and an earlier edition takes a command that has one for a tick, as 3.1 does.
That test now runs on every command of edition 4, so it visits only the fields that can lead to such a number, and never a bundle's rows.

## How a poll shows its edition

Some rules hold only for polls requested under edition 5, so an auditor must be able to prove that of one. Yet tools of 3.1 must go on working with every poll that 3.1 could have requested.

| Option | Verdict |
|---|---|
| A field of `Requested` | My first guess. Both audits of 3.1 compare the archive's record with the leaves, and read its JSON strictly, so they would fault every poll |
| A field of the request | A requester of 3.1 would never set it, so its polls would keep the old rules |
| The `Edition` leaf, in the archive | A gateway could leave it out, and nothing would show that |
| `Sealed.count_edition` | 3.1 knows it, but it comes too late for gateways and voters |
| **`Event.job_edition`, beside the request in its leaf** | **Chosen.** Every proof of the poll has it, and 3.1 passes over what it does not know in an `Event` |

Records carry it as `Job.edition`, but for an archive's `poll.json`. Both audits of 3.1 passed three archives of edition 5: one that was extended, one that was closed early, and one
whose cap kept a voter out, of which they warned. They refused one that was set aside, by the name of its field. On a network of processes that had gone on to edition 5, 3.1's commands made a poll, voted, read its result, exported it, and audited it and the log, and its second verifier passed a quick audit.
The upgrade trial, from this build in edition 4, completed 32 polls of 32.
With every gateway and operator on 3.1, a ledger in edition 5 completed two polls of two, and refused two ended links' changes at once, to both versions' commands. No box of 3.1 has met it.
Editions 1 to 4 gave the same leaves, refusals and stored state as 3.1's rules, over 183,000 seeded entries with capacities, shards, moves and refused rows. [Decoding did not](bugs/padded-command-parts-the-builds.md).

## Rules that are built

- [A replaced or withdrawn pass changes no vote](bugs/ended-link-changes-its-vote.md).
- [The seal counts the ballots that the cap kept out](bugs/turned-away-with-no-warning.md).
- **An extension extends the promise.** A poll that names no earliest close closes early only once everybody has voted. That used to mean "before the close in the request", so after an extension, and once the first close had passed, it could be closed at any time.
- **A poll can be set aside** while it is open and short of its minimum, if its request has `may_set_aside`. Such a poll could be neither closed nor cancelled, so two late votes could carry a motion that the meeting had left behind.
  It is sealed first, since only a seal proves to a voter that a ballot was not taken, and then fails as `Cancelled`. It is a choice of the request because 3.1's audits fault a poll that was cancelled after a ballot.
  Asking also that its earliest close has passed was rejected: that refusal would not last, and a poll with no ballots can be cancelled at any time too.
- **Attested dealings and shares are refused,** as `Unavailable`. A shard that has never carried work no longer counts as having served. Simply deleting that allowance would have excused dead members for the time
  before the edition began, so the state keeps that moment.
- **Work, and served time:** [at the boxes](work-at-the-boxes.md).
- **The seal's three rules:** [below](#the-seal).
- **No poll is sold into a shard that is out,** and the charge doubles later with each shard: [below](#requests).

## The seal

All three hold for any poll that is open in edition 5. Neither audit changes: they cannot see beats, and already allow a seal from the close on, and a last moment up to G before the deadline.

1. **A poll with no turn left is sealed at its close.** Before, a dead gateway cost it 27 s even if everybody had voted. Spare numbers count as turns, since their voters may be on their way.
2. **A long dead gateway holds nothing.** That takes no live run from 30 s before the close, and a break that covers those 30 s from each listed gateway that is neither absent nor unreachable, of which there must be one.
   At first a witness had to have no trouble at all. Then one voter who closed a tab silenced an honest gateway, and left a liar as the only witness.
   Beats have those breaks already, so there is no new field. A run with 256 breaks is not believed, since it joins breaks and so may hide a time in which the URL worked. The result still warns.
   On real nodes with one of two gateways dead, the seal came within a second of the close, where one whose gateway had just died waited 27 s.
3. **G stops while over half of the listed gateways say that the shard is crowded,** for at most an hour or a quarter of the window, and never for a poll with gateways of its own. [The gateways' side](gateways-in-edition-5.md) adds a leaf that shows it.

**The second rule narrows no promise, and stays.** Take two gateways. An honest one loses the ledger 40 s before the close, and goes on giving tickets. The other lies that its URL is dead.
Edition 4 counts those voters if it is back within D. Edition 5 seals at the close, and only warns. But a ballot is [owed](../docs/promises.md#receipts) only while some gateway is neither cut off nor lying, and one such
gateway blocks the rule. `TestOneSoundGatewayKeepsALiarFromSealingEarly` plays both cases. Asking for two witnesses was rejected: it would cost a network of two gateways the rule.

A seal that has troubles also has, beside it in its leaf, the number of listed gateways that had none. With that a warning can say that the others served, which no output does yet.

One entry seals at most 2,000 polls before their last moment, those with the earliest first.

## Requests

**Capacity.** Each request scanned and sorted all unsealed polls on the thread that applies the log. Two trees now keep the booked rates by start and by end, and give the same answers in every edition.
`BenchmarkCapacity` on one core of a busy machine, three runs each, alternately:

| Open polls | Scanning | Trees |
|--:|--:|--:|
| 3,000 | 1.6 to 1.8 ms | 1.1 to 1.3 µs |
| 20,000 | 20 to 22 ms | 1.1 to 1.5 µs |

A sorted list with running sums would be shorter, but is still linear when closes differ. A tree over all milliseconds, kept in a map, would take some 80 MB. Neither was built.

**A shard that is out** got three of six new polls, which were charged and took no vote. The rules now pass over one that every live gateway names in `shards_out`, and refuse unpaid if that leaves none.
That needs no new field, once gateways [try every shard that is for sale](gateways-in-edition-5.md). A mark for "I have looked at every shard" was rejected: beside gateways of 3.1, one liar could then stop all sales.

**The price.** The charge doubled with every 500 open polls, and so forty times for 20,000. It now goes by the open polls for each open shard. The last of 20,000 then costs four times the first on 16 shards,
and 32 times on eight, where `doubling-polls` must be 626 or more to keep it under ten. A new setting was rejected, since 3.1 refuses a genesis that has one. Shards that are out still count, or a quote would change with each fault.

**Draws that wait.** Of 450 polls requested at once, 300 were charged and failed after the genesis's two minutes.

| Option | Verdict |
|---|---|
| Let every draw wait until near the close | Both audits of 3.1 fault a draw that came after the genesis's window |
| Amend that window | They read it from the genesis alone |
| **`draw_window_ms` in the request** | **Chosen.** While the line is long, replicas refuse unpaid a request that lacks it, and a new client asks again with it. So only polls that would have failed are closed to 3.1's audits |

## Polls that 3.1 must not misread

A contest admits only some groups, and a motion may need a majority of those present. 3.1's audits and its JavaScript refuse a request with a field that they do not know. **Its Go client does not:**
it keeps the field, the digest holds, and it would print a contest's turnout of the whole roll, or carry a motion that fell.

| Option | Verdict |
|---|---|
| Set the roll's `vacant`, so that 3.1's turnout comes out right | It does nothing for a motion, and the contest still passes for an ordinary poll |
| Put the counts in a new field of `Final` | 3.1 would accuse an honest committee of a wrong result |
| A new milestone | Members on 3.1 could not read the poll's end, and would keep its secret |
| **Such a request has `version` 4** | **Chosen.** Every tool of 3.1 then says that it knows only up to 3. Its cryptography is version 3's |

Operators on 3.1 cannot serve such a poll either. So a heartbeat that changes `Operator.edition` is logged, and one without it counts as away in that poll's registry.
The rule for those who are away then bounds what that hands to a faction, and refuses the request if too few could work.
One that falls back is believed at once, and then not raised again for the away time, since heartbeats are free and can be replayed. [Contests and bases](elections.md) have their own entry.

A network of processes in edition 5 ran five polls on one roll, which version 4's audits both passed. These are the exit codes of 3.1's own programs:

| The poll | `vote`, `poll show`, `results` | `audit`: live, quick, archive | Second verifier: archive, quick |
|---|---|---|---|
| An ordinary one | 0 | 0, 0, 0 | 0, 0 |
| A contest, or with a base | 6: "knows only up to 3" | 6, 6, 1 | 1, 6 |
| With a draw window | 0 | 6, 6, 1 | 1, 6 |
| With an election in its details | 0 | 6, 6, 6 | 6, 6 |

So none passes a contest, but I had hoped for better words: some blame the gateway for a "wrong total". Two things cannot be mended from here. 3.1's `poll list`, which says that it proves
nothing, gave the contest as 3 of 40 and not of 5. And its `audit log` faults a request with a field that it does not know as unsigned.

## One encoding

From edition 5 a command in any other encoding than its own is a tick, so the next edition need not [hide its fields](bugs/padded-command-parts-the-builds.md). Decoding cannot refuse it, since it does not know the edition, so it marks the entry.
That costs one more encoding of each command. The library does not promise its order of fields, so a stored command of each kind pins it.

## What is left

- The ledger's count of `OverWeight` is of rows, so it has repeats, and keeps a voter who was later counted with a lower weight.
- A result needs its shares' proofs until the retention ends, and only boxes have them. So it cannot be read while its whole shard is down or wiped, as it could before. Giving it unproved would let any gateway hold the proofs back.
- No poll of version 4 is refused for want of upgraded gateways. With one on 3.1 and one on 4, voters went on to the second, and the result was clean. With all on 3.1 nobody could vote.
- The simulation's stand-ins carry no work, and stay in edition 4. Only its runs on whole nodes play edition 5.
- The outside check does not look at who holds work. The lab's checker does.
