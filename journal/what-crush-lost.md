# What `crush` lost

## The problem

At 4adeee93, `crush` [lost 2,725, 2,531 and 978 voters](the-lobby.md#the-overloads-again-on-a-quiet-machine), where version 3.1 lost 78, 91 and 31. One run failed, for two voters who were owed a receipt. So had one of `doors-open`. Their histories were not kept.

## The cause

**Gateways called their crowd back twice as often as they needed to, and the lab could not answer for all those voters and collect its garbage too.** Voters of the last second then left it after the close.

1. [The pace of pauses](pace-of-pauses.md) went by two thirds of the rate at which a gateway that is behind answers new voters, times 1.25. That is right if each brought a handshake, since they will not need another.
   On shared connections it gave five sixths of the gateway's time to voters who came back. That kept it behind, a gateway that is behind gives little room, and so they were sent away again. For 20 s after the close, receipts were a fifth of their best.
2. The lab plays all voters in one process. Its garbage is much the same in every run, so it stalled a second or so before the close, run after run. The one stall that we traced was a collection. While that lasts, whoever allocates must help, or wait.
3. It was also still making the surge's ballots, since it made them just in time.

With cores to spare, or with 3.1's nodes, that collection delayed voters by 0.3 s at most. With neither it was 1 to 3 s. Each second is 4,500 voters.

## The runs

Half of `crush`: 50,000 voters, 15 small polls and 50 operators, with three cores for the nodes and five for the lab. The machine's load from other work was 35 to 115, and moved the nodes' CPU by a quarter. Every run is here, in order.
*No receipt* counts valid voters. The report's *lost* leaves out those whom the lab began after the close, which hid most of the harm.

| Nodes | Lab and client | No receipt | Lost; owed | The lab's worst lag, s | Pauses from one gateway | Gateways' CPU, s | The crowd's tally, s |
|---|---|--:|--:|--:|--:|--:|--:|
| Before | Before, with nine cores | 24 | 24; 0 | 0.1 | 82,000 | 158 | 54 |
| 3.1 | 3.1 | 75 | 68; 0 | 0.3 | 42,000 | 132 | 50 |
| Before | Before | **698** | 48; **1** | 1.2 | 80,000 | 158 | 52 |
| Before | A cheaper client | **540** | 19; 0 | 2.8 | 79,000 | 168 | 57 |
| The pace | And ballots made ahead | 55 | 55; 0 | 0.3 | 37,000 | 108 | 28 |
| And the dates | And an early collection | 30 | 30; 0 | 0.2 | 38,000 | 107 | 29 |
| Before | All three | 34 | 33; 0 | 0.1 | 79,000 | 151 | 48 |
| 3.1 | Before | 22 | 21; 0 | 0.3 | 36,000 | 119 | 46 |
| Both | All three | 25 | 25; 0 | 0.2 | 39,000 | 104 | 29 |

| Change | Its own gain |
|---|---|
| **The pace** doubles only for voters who brought a handshake | Half of the pauses, 30% of the gateways' CPU, and a tally in 29 s and not 48, of the 60 allowed. That is the last row beside the seventh |
| The lab makes ballots on three quarters of its cores, if no node shares them | None is left to make in the surge, where that took a third of its time |
| The lab collects its garbage before the largest surge | No collection between then and the close. Its lag in the last two seconds fell from 0.33 s to 0.01 |
| The client hashes a ballot once, wakes once for an answer, and times only the first gateway's connection | Not seen above the noise. Those parts were about a tenth of the lab's profile |
| The dates, below | Not seen here: 34 without, and 30 and 25 with |

The lab's three changes were enough to stop the loss by themselves, and so were 3.1's nodes. The new pace was not played with the old lab. The lab's changes make it more punctual, and touch no workload, limit or check.

## On a quiet machine

`quorumglass-lab run workloads/crush.json`, unchanged, at ab4a0a04. Each build had its own lab, and 16 cores, two runs at a time, as at 4adeee93. The pairs took turns, and all twelve runs passed with no owed voter lost. The host took about 2% in the first pairs.

| | 3.1 | Now |
|---|--:|--:|
| Lost | 39, 49; 48, 58; 477, 65 | 67, 90; 63, 46; 41, 61 |
| No receipt | 43, 50; 51, 58; 805, 66 | 67, 91; 63, 46; 41, 62 |
| The crowd's tally, s | 51, 52; 37, 40; 47, 43 | 35, 36; 29, 29; 30, 31 |
| The median tally, s | 11.3, 9.9; 5.2, 4.3; 7.5, 5.1 | 1.1, 1.3; 0.8, 1.1; 0.8, 1.1 |
| Gateways' CPU, s | 251, 253; 176, 182; 203, 194 | 222, 223; 187, 188; 188, 194 |
| The lab's worst lag, s | 1.7, 2.9; 0.4, 0.3; 0.4, 0.3 | 0.2, 0.1; 0.1, 0.1; 0.1, 0.1 |

So the loss is level with 3.1's, and no lower: the medians are 62 and 54. Once, 3.1's lab was late at the close too. The large poll's lost voters had now left the lab at most 51 ms before it.

## The owed voters

**In `crush`, the one that we caught never left the lab in time.** It began 1.3 s before the close, and its first stub was written 15 ms after it. The checker rightly fails such a run, and says why. The two at 4adeee93 were in the run whose lab lagged by 6.4 s, so we take them to be the same.

**In `doors-open` the gateways were at fault.** We played two thirds of its crowd on half of its cores, which is more than they can do. That run failed, with 1,390 owed voters lost, nearly all for want of time before the last moment.
But some in small polls had left the lab up to 4.7 s before their close, and were told that they were late. They shared a connection with the crowd's uploads, and two things can date such a stub late:

- A connection was read ahead by at most 4 MiB, or 120 uploads, though HTTP/2 lets its sender have 16 MiB under way. The rest lay in the sockets with no date. **One that carries many voters now has 20 MiB,** within the same 128 for all.
- A connection that waits for its turn was looked at once a second, and the kernel dates only a socket's last bytes. So a stub took the date of somebody else's. **Such a connection is now looked at every 10 ms.**

Each has a test on real sockets that fails without it. Simulated time cannot show either, since no processor is ever short there. With both, half of `doors-open` on half of its cores passed, and lost two voters who began in their last 0.1 s. The heavier run then lost two, and none who was owed, but **failed** because the lab sent up to 6.5 s late. It also had the new pace and a quieter machine, so it does not show what the dates gained. That the first loss had this cause is inferred.

**Still open:** a stub behind more than a window of uploads waits at its sender. The test for that shows only the gateway's bound.

| Weighed | Why not |
|---|---|
| Date such bytes from when the gateway stopped reading | Late ballots would be counted, and anybody can fill their own connection |
| Have a program that casts many ballots ask for room while its uploads go unread, much as 3.1's did | It would help the lab, and no voter behind a proxy |

## Where the time goes

These are the nodes' three cores, in the sixth run above.

| | Gateways | Replicas and boxes | Receipts a second | What sets the pace |
|---|--:|--:|--:|---|
| The surge, 11 s | 2.0 | 0.9 | 140 to 790 | First stubs: nearly four for each voter, at about 0.2 ms |
| The backlog, 25 s | 1.4 | 1.5 | 590 to 1,100 | Ballots, at about 3.5 ms each with their stubs |

The cores are full throughout. At the best rate that we saw, the 21,000 who wait at the close need 19 s, and took 29.

**Nobody lost is not reached.** Those who are left had left the lab a median of 7 ms before the close, and at most 72. A busy connection is dated every 10 ms, and eight nodes share three cores.

## Wrong guesses

- *3.1's client learnt the gateways' lag from its other ballots, and so spared them stubs.* It did learn that, but its voters tried 3.9 gateways near the close, as today's do.
- *A cheaper client will do.* The fourth run says no.
- *Slow the pace only for voters who come back in vain,* or *use a third for everybody.* In the model, these are the seconds to the seal:

| Pace | Like `crush` | Shared cores, with handshakes | Gateways apart | Boxes at a fifth for 20 s |
|---|--:|--:|--:|--:|
| Before | 58 | 75 | 31 | 40 |
| A third for everybody | 56 | 88 | 32 | 56 |
| While behind, second pauses go by a quarter of all answers | 130 | 136 | 46 | 42 |
| Second pauses are twice as long | 72 | 84 | 40 | 58 |
| **Chosen:** a third, and two thirds with handshakes | 56 | 75 | 31 | 40 |

The model showed the stubs, 10.8 a voter against 8.0, and understated what they cost.
