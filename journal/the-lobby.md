# The lobby

## The problem

With every step of the design for crowds built, version 4 still collapsed under voters who have their own TLS connections. It had only been [tried with shared addresses, and small](crowds-on-real-nodes.md).

We offered 600 voters a second, for 20 s, to four gateways on one crowded core. Nine minutes later that core was still full, and the poll had long been tallied. One gateway had given 531 receipts, out of 12,000 voters.
Of its 6,490 goroutines, 6,250 were waiting in a handshake, and handshakes took 66% of its time. The first `crowd-ramp` on 32 cores had not been sealed two minutes after its close.

There were four causes.

1. Addresses take turns, and each voter has an address. So every step of a handshake waited behind the whole crowd. After 30 s the caller gave up and dialled again, and the work was lost.
2. A voter who waits dials other gateways too. Each made the handshake, even after the voter had gone.
3. Each waiting connection woke once a second to date its bytes, which was 7 to 18% of a gateway. Before a handshake there is nothing to date.
4. The Go client opened its poll at a random gateway, and cast at another. That is 1.75 handshakes a voter with four gateways, and in a crowd a second wait. It is also how a voter who had opened the poll in time could be [owed a receipt and lost](review-of-crowds.md).

## The design

**A new HTTPS connection waits in a lobby, with no goroutine.** One at a time asks for a turn, so the whole lobby counts as one caller among those inside. The more of those wait, the fewer are let in.

| Choice | Why, and what was rejected |
|---|---|
| The lobby takes turns as one caller | First it waited for a lull, or 128 turns. By reckoning, one stranger who fetches pages would then have cut newcomers to a tenth of a core. The run marked *first* below had that form, as did the one in the next paragraph |
| One who has hung up is passed over | It costs a system call, where the handshake costs 0.4 ms. Only Linux says so |
| When it is full of different callers, it stops accepting | TCP then puts the crowd off, for nothing. One who is turned away is back within a second. It never stops while a caller has over four places |
| Past a wait of 5 s it draws lots | A line grows until it is as long as callers' patience, and then serves only those who are giving up. This was reasoned, and not seen. Every other turn still goes to the newest |
| Its wait holds seals and warns, but lengthens no pause and takes no room away | One who is paused dials more gateways. To finish a voter costs less than to give them a ticket at four |
| The gateway that showed the poll [moves forward](../internal/net/casting/README.md#which-gateway) | It has a connection. In the module it comes second, since a whole poll's pages may be from one gateway |

**A mistake.** At first the age of a connection's first bytes passed for a backlog inside, so gateways paused nearly everybody. At a close, 690 voters a second got 128 receipts a second, and tried 3.5 gateways each.
With that mended, 2,290 a second got over 500, and tried 2.0.

**Each change's own gain is known only in part.** The client's change alone is in the column of 3.1 below, whose nodes still collapse. The lobby was never run without it.

## The table, as far as it was measured

Gateways had two cores, and all other nodes two, of a virtual machine with 32. Two runs shared it, and today's lab and client played both builds. The workloads were cut short: the ramp took 50 s, and leads were halved.
**No row has its three runs.** The machine's speed moved by a third with its other half's load. The lab's cores were over 90% busy in all the crowds, so by our own rule those runs do not count.

| | Target | 3.1's nodes | Now | |
|---|--:|--:|--:|---|
| Best rate, a second | 1.3 times | 555; 827 | 763; 983 | 1.37 and 1.19: not shown |
| Receipts a second at the ramp's end | | 42; 76 | 610; 693 | |
| Kept at three times, at an opening | 90% | | 86% | missed |
| The same at a close: voters counted, of 45,762 | | 3,392 | 11,121 | see below |
| Other polls' median wait at the opening | under 5 s | | 14 s | missed, and 253 were lost, with warnings |
| Gateways stall for 11 s, then 45 s, at 70%: the rate is back | 30 s | | within 10 s, both times | met once |
| All nodes' CPU, at about 500 and 420 a second | 0.7 | 3.99; 2.02 cores | 3.75; 1.86 | 0.94 and 0.92: missed |

At the opening all 45,762 voters had receipts in 71 s, through 1.01 gateways each. No gateway had over 240 MB. After the long stall, 5,600 still waited when the run was cut off, a minute later.

At the close, receipts came at 70% of the best rate until it, and all but ended 5 s later. Three quarters of the voters had none. The gateways then stayed full with those. Both runs were cut off 100 s after the close. So neither has a time to the seal, or the checker's verdict.

**Not run:** ten times the load, and the stalls of replicas and operators.
One more ramp is left out, since its host withheld half of the processors' time. It gave 229 against 107.

Boxes were stalled for 45 s three times, and never at 70%. The last two runs had one core for the gateways, on a crowded machine.

| Offered a second; the run's best | Afterwards |
|---|---|
| 160; 543, with the *first* form | The backlog was gone in 45 s |
| 210; 509 | The rate was back in 10 s, and the backlog gone in 65 |
| 350; 289, and the lab was 27 s late | **Receipts stayed between 44 and 176 a second.** Voters tried 1.9 gateways, and the lobby does not hold back those whose pauses end |

| Unchanged workloads, two or three to a machine | Verdict | Lost; of those, owed | Worst tally, s |
|---|---|--:|--:|
| `crush`, three runs | passed all | 333, 551, 1,007; none | 34, 45, 29 |
| `doors-open`, with four cores for the lab | **failed:** the lab sent late | 1; none | 3 |
| with 14, on a host that withheld time | **failed:** the lab sent late, and a small poll lost an owed voter | 2; one | 14 |
| with 14 | passed | 1; none | 10 |
| with 14, and [earlier turns](#turns-that-waited-for-a-timer) | passed | 1; none | 10 |
| `rush-4` | **failed:** a request with its own fee was not asked again with a draw window. | 2; none | 4 |
| with that mended, and earlier turns | passed | 8; none | 4 |
| `brownout`, two runs at once, on that host | **no verdict:** both were cut off after three minutes | | |
| alone, with earlier turns | **no verdict:** 99 of 100 polls were complete 10 s after the close, and all ended. We cut it off at 205 s, while it audited | | |

Their voters use plain HTTP, so the lobby has no part in them. `crush` and `doors-open` also passed once each before it. In `crush`, receipts no longer fell after the surge in two runs, and fell by a fifth for 20 s in the other. Small polls waited at most 2.0, 5.4 and 2.0 s.
In both `doors-open` that passed they waited up to 15 s, while the crowd's uploads shared their connections. The owed voter's history was not kept, and a smaller run on a starved machine lost none who was owed.

## Where a gateway's time goes

At the best rate a voter costs the gateways 2.0 ms. These shares are from the opening, and overlap.

| The handshake | Writing frames | Reading them | HTTP/2's loop | Our handlers | Stores | The lobby | Of all that, system calls; allocation |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 20% | 17% | 9% | 10% | 15% | 6% | 5% | 24%; 10% |

**The limit** is about 0.7 ms, by reckoning: the handshake's 0.4, signatures and a hash 0.1, and 0.2 for the fewest reads and writes and for encrypting 150 KB. So we are at three times it, and the rest is mostly Go's TLS and HTTP/2, which 3.1 pays too.
That is why the ratio to 3.1 is worse with these voters than [with shared connections](crowds-on-real-nodes.md#cpu-for-a-ballot). Nothing was done for a ballot's CPU beyond the spared handshake, which both columns have.

## Turns that waited for a timer

In `nation`, gateways stopped at 3.4 of their eight cores, with all 512 connections waiting for a turn and a third of the machine idle.
Each read takes a turn. The queue gives up to 32 at a look, which with timer slack is about once a millisecond, or at once if a reader finds no goroutine waiting for a processor.
In eight profiles, over nine tenths of the time spent giving turns was the timer's. On many cores some woken handler is still waiting when the last reader asks, so the cap was about 29,000 reads a second.

**A reader now has turns given while at most two goroutines wait for each other processor.** On one core that is as before. The runs above are from before it, unless they say so.

We tried it on a bare server of HTTP/2 behind the same listener. Another process kept eight uploads of 33 KB under way on each of 512 connections, and the handler hashed each twelve times. Runs took turns.

| Uploads a second | Before | After |
|---|--:|--:|
| Five cores, and the handler yields between hashes | 7,900, 7,915, 7,582 | 11,089, 10,779, 9,662 |
| The same: cores in use | 3.6, 4.0, 4.3 | 4.5, 4.5, 4.7 |
| Four cores, with no yielding, and a bound of one for each processor | 7,015, 6,792, 6,725 | 7,015, 7,574, 6,968 |

A third of `crush`, on three cores, passed before and after. Its worst tally was 26 s and then 15, though the lab was late in the first.
So this machine shows the stall only in part: it never fell to the timer's rate. **`nation` has not been run again,** and the gain there is unknown.
A wrong guess was `procpace`, which grows from four processors at just 3.4 cores. Those gateways had all eight.

## What stands in the way

- **Other polls' voters look like the crowd until their handshake.** To answer everybody at three times the load would take all of the gateways' time, and leave none for ballots. After the crowd has stopped coming, its retries in TCP still look new, if it overflowed the lobby. With 20,000 files a lobby has 4,490 places.
- **A close cannot keep 90%.** A voter there needs two handshakes and two stubs, and a late one asks three or four gateways. Those who are unread at the close are too late, whatever the order.
- **A voter makes 14 writes, and needs about seven.** To hold each connection's writes for 5 ms, as a proxy's are, might save a twentieth. It was not tried.
- **Knocks** were over a third of an otherwise idle gateway while small polls closed, since each is a handshake. In a crowd they wait in the lobby too. That wait holds every poll's seal, for up to 30 s.
- **A page's voter takes minutes over the form,** and a full pool closes their idle connection. They then wait in the lobby again. A resumed TLS session would show who has been here before.
- **Plain HTTP has no lobby,** since its first bytes may be a stub. With 10,000 such voters in 8 s from one address, on one core of a machine whose load was 95, the accept queue stayed full. Five small polls lost 16 of their 20 voters, and all warned.
- A flood over HTTP/2 is [as it was](bugs/waits-at-gateways-and-boxes.md).

## The overloads again, on a quiet machine

At 4adeee93, unchanged. `brownout` had 32 cores, and the others 16, two at a time. Every poll was complete.

| | Verdicts | Lost | Of those, owed | The lab's worst lag, s |
|---|---|--:|--:|--:|
| `brownout` | three passes | 110, 108, 140 | 0 | 0.1, 0.2, 0.7 |
| `crush` | **failed,** then two passes | 2,725, 2,531, 978 | 2, 0, 0 | 6.4, 2.0, 1.6 |
| `crush`, by version 3.1 and its own lab | three passes | 78, 91, 31 | 0 | 0.3, 0.3, 0.2 |
| `doors-open` | two passes | 0, 1 | 0 | 3.7, 4.7 |
| `rush-4` | two passes | 6, 18 | 0 | 0.1, 0.0 |

**`crush` loses about thirty times as many voters as in 3.1,** and we have not traced why. Today's lab filled its cores in all three runs, and in both of `doors-open`, so the cause may lie in the client. Today's lab with 3.1's nodes would tell. [It has since been traced](what-crush-lost.md).
