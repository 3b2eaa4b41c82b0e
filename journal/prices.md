# Settings and prices

**The problem.** Prototype attacks on version 1: 10,000 polls with a fee of 0 closed the network for 90 days, for 10,000 coins. One coin bought 48 MB of dealings, or up to 874 GB on a member. Free
writes in a loop grew each replica by 181 GB a day. A tenth of the stake bought a committee for 600 to 14,000 coins. And none of the prices could be changed.

**Settings travel as the text that keepers read.** They are one Go struct, embedded in the genesis, and an amendment carries its JSON. A protobuf message would have been a second definition of the
same fields, and a keeper would sign bytes that they cannot read. The rules take only the one encoding. Other nodes pass over unknown settings, so that they survive an edition.
Gateways and operators get a hint of the number in messages that they exchange anyway, and then fetch the proof, so nobody polls.

**Only what is burnt deters.** Promise 5 refunds a failed poll's fee, and an attacker can make its own polls fail. So the fee is only a wage, and room is in the charge.

| Choice | Instead of | Why |
|---|---|---|
| the charge pays for a poll's worst case, and members keep their quota for each serial and gateway | a cap on each poll's bytes at a member | one gateway could use up the cap, and lock honest voters out. The cost is that an honest poll books 24 times the members' room that it uses, with two gateways, which the price per GiB allows for |
| room is booked by the day on which it is sure to be free | counting only open polls | a poll that is cancelled after its key leaves 42 MB of dealings for the retention, and frees its place at once |
| the charge doubles in steps | a smooth curve, or a hard cap on room | a cap is what the attack used. Steps are integer arithmetic, and a quote stays exact between them |
| the request names the most that it will be charged | a price fixed by the quote | a quote is unsigned advice, and needs no state |
| revoking and enlarging are in the poll's charge | a charge on each | the registrar's key has no money, and each such write uses up a voter number, so they are bounded already |
| rotation is free at a rate, with three to spare | free once a day | an operator that has staked all it has must be able to replace a lost key |
| a charge is a field of its write's leaf | a leaf of its own | a leaf for each would double what the charge is meant to deter |

**Measured**, on the rules alone with the defaults: 100 million coins buy 4,165 ninety-day polls, of which 58 million is burnt, and the next would burn 87,552 (`TestFillingTheNetworkIsUnaffordable`).
That is also what an honest requester then pays, give or take its size: the attack has become a price rise, and has not gone.

**Capacity** adds up voters / G over polls that overlap the new one. That is more than ever happens at one instant, so it errs towards refusing. An exact sweep would admit a little more, and is not what a keeper can check by hand.

**Not solved.**
- A write that is refused for want of money is remembered, so that a copy cannot succeed later, and is not charged. It makes no leaf, and the bound on remembered writes holds, but it does take an entry in the replicated log.
- A booking of capacity costs no more than its poll's charge, so a rich requester can take a popular closing time.
- The defaults are guesses at proportion. At the full target, with every poll at 50,000 voters, they would double the charge six times; such a network should raise `doubling-ledger-gib` with its disks.

## Version 3: five years at the brief's volume

**The problem.** On 9bda0fe7, 300 one-day polls of 50,000 voters a day took the charge from 2,685 to 687,360, and burnt the runbook's billion coins in 26 days. The capacity in the runbook took 27 of those 300 polls at one close.

| Change | What it does |
|---|---|
| Boxes | A voter books 1,000 bytes on the ledger, where it was 2,170 at 11 of 21, and one ballot for each keeper in place of twelve pieces for each member and gateway. The charge falls to 815 |
| The ballots' part goes to the keepers | 112 of those 815 are not burnt |
| `doubling-ledger-gib` is 1,024, and was 128 | By arithmetic the load books about 520 GiB, which would still have doubled the charge four times |
| Founding sets a capacity of 60,000 | It takes all 300 polls at one close, with G at five minutes |

**Measured,** on the rules alone: 1,826 days and 547,800 requests burnt 385,105,400 coins, and no charge doubled. The polls were never drawn, so their fees came back. Fees go to operators, and must circulate.
A flood of small polls still gets dear: 100 million coins buy 4,515, and take the charge from 424 to 190,976. One of ten-million-voter polls buys 178, and doubles it only once, since each is dear already.

**Not chosen.** A charge for the room that was used, with a refund of the rest, would be cheaper for polls with a low turnout. It needs a second settlement, and lets a flood book room for nothing.
**Not solved.** Nothing mints coins, so these prices last about thirteen years. `doubling-member-gib` still counts by the operator, though operators no longer keep ballots.

## What each default price bounds in version 3

| What | Who can use it | Bound | Price | Refused as |
|---|---|---|---|---|
| Open polls | any account | 10,000 | the charge doubles with every 500 | `NetworkFull`, with when the first ends |
| Ballots a second at a close | any account | `capacity` | the poll's charge | `NetworkFull`, with a closing time that fits |
| A replica's disk, for a poll's dealings, proofs and rows | any account | what the request's committee and voters allow | 10 a MiB and month, doubling with every 1,024 GiB booked | `Underpaid`, `InsufficientFunds` |
| A box's disk, for a poll's ballots | any account | a copy of each that its voters may cast; and a quota for each gateway, of those that the ledger has not taken | 10 a GiB and month, doubling with every 512 GiB booked for each operator | `Underpaid`, `InsufficientFunds` |
| Members' work, and the beats of a request's own gateways | any account | 32 members, 4 own gateways, 90 days | the least fee; each gateway adds to the charge | `Underpaid` |
| Draws, to choose a committee | any account | none | 100 or more each; `odds` adds it up | `InsufficientFunds` |
| The log, by transfers, registering, raising a stake and handing over | any account; a leaver | none | 1 each | `InsufficientFunds` |
| The log, by rotating keys | an operator | none | free once in six hours, with three to spare; then 1 | `InsufficientFunds` |
| The log, by changing a roll | its registrar | none | 1 for each link that is replaced, beyond those that a poll has prepaid | `InsufficientFunds` |
| Standing rolls, which replicas keep in memory | any account | none | 100, doubling with every 8,192 | `InsufficientFunds` |
| The log, by going away and coming back | an operator | two leaves in each away time | free | |
| Remembered answers, of refused writes too | any key | 262,144, and then only for the richer; ten minutes each, and twenty for the nonce of a request that was made | free, and rationed if refused | `Overloaded` |
| Accounts that hold money, which replicas keep in memory | any account | what the money allows: about 2 million for 100 million coins | 1, doubling with every 262,144 | `InsufficientFunds` |
| Places in the registry | any account | 50,000 | a stake of 1,000, held for a week after leaving | `NotAllowed` |
| Seats, by an operator that does no work | an operator | three misses; then set aside | earns nothing | |
| Changes of settings and eras; editions | Q keepers; Q replicas | one for each number | free | `BadSignature` |
