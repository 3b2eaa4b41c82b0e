# Overload at the close

**The problem.** `rush-tight` gives the nodes six cores, and its surge asks for about eleven. Sealing was meant to turn that into waiting. It did not: 1,834 ballots that were
owed a receipt got none, and the tally took 19.9 s. Figures are measured, one run each, on a shared machine whose speed varied by a third or more between runs.

## What fed it

We sampled every process through the surge and set that beside the voters' history. The work had not only been delayed. It had grown.

- **Batches stayed small.** Each lane spaced its own batches, but 300 lanes with two batches each are still 600 at once, most of one ballot. A batch costs six members,
  three replicas and a gateway several times what one more ballot in it does.
- **Each ballot was uploaded three or four times.** A gateway that read a ballot after the close had no word for "I have it, but too late to promise anything".
  It said nothing, so the voter tried the next. Gateways used 41 of the surge's 120 CPU-seconds, and a poll 70 MB of network against 45.
- **Those uploads were not marked as copies**, since the first gateway had not said "in line". So several gateways had the same ballot certified.
- **Pings.** Near a close each of 5,000 streams was pinged every second, and each ping woke two processes: about 45 of the run's 700 CPU-seconds.

## What we changed

| | |
|---|---|
| One window for all of a gateway's open polls | While the gateway is short of processor time, the number of batches under way is halved, down to four, and afterwards it grows by a quarter at a time. The lane whose voters have waited most goes next. Closed polls are exempt. Ballots wait in line, where they are safe, and batches fill |
| A third answer, *late* | The voter learns that the gateway has the ballot and will only look for its receipt, so it does not upload again at once |
| A send is a copy if any other gateway *may* have the ballot | and a gateway that holds batches back lets copies wait longer |
| The kernel does the pinging | TCP keepalives and a limit on unacknowledged data wake no process. Behind a proxy they would prove nothing, so pings stay there |

| `rush-tight` | Owed and lost | Lost in all | Worst tally wait | Network a poll |
|---|--:|--:|--:|--:|
| before | 1,834 | | 19.9 s | 70 MB |
| the window, and *late* | 0 | 187 | 9.0 s | 57 MB |
| and copies; on a slower day, with the lab itself held to four cores | **2,651** | | | |
| and the kernel's pings; on a day about 1.5 times slower | 0 | 313 | 15.9 s | |

The failure in the third row is what led us to the pings.

## What failed

- **More patience for a voter whose gateway is silent.** It saves uploads, but a hung gateway then costs its voters more than the rule on receipts allows.
- **Leaving *late* places out of the verdict.** A test showed a voter giving up while a gateway could still have brought its receipt.
- **Running operators at a lower priority than gateways.** We did not build it: it would help only where they share a machine, which is in the lab.

## Four cores: waiting must be cheap

The next day, on a faster machine, `rush-tight` passed with 79 lost and a tally of 7.6 s. So we held the nodes to four cores, which is less than the run's average need, to see how it fails.
It should have cut polls short and then tallied them, since a whole tally is about 25 CPU-seconds. Instead the ledger had no steady leader for a minute, and nearly every poll failed.

- **Operators used 1.7 cores while doing nothing.** So that its own pauses would not be blamed on a peer, an operator waited for an answer in steps of 50 ms. With the ledger slow,
  2,000 processes each woke 20 to 40 times a second, which kept the ledger slow. A wait now has four steps, and one that ends very late is taken again.
- **The leader gave up the lead for nothing.** Two disks had been slow for a second, so too few could sign, and it handed over in case its own links were at fault. The election is
  what cost everybody their watches. A leader that hears all its peers now stays.

| `rush`, the nodes held to | Polls complete | Owed and lost | Worst tally wait |
|---|--:|--:|--:|
| four cores, before (two runs) | 25; 0 | 7,178; 8,813 | |
| four cores, with both changes | 262 | 3,344 | 30.9 s |
| five cores, with both | 300 | 0, and 30 not owed | 9.7 s |
| `rush-7` on eight, which had once collapsed | 300 | 0, and 73 not owed | 4.9 s |

The two changes were not measured apart, and the machine was shared. **Four cores still fail**, and not gently: 36 polls missed their decryption window. By then most of the work is useful.
Members had skipped their anchors because the ledger was busy, so their shares cost twenty times as much, and a fifth of the processors went on ballots that were uploaded again.
Passing there takes a fifth less work in all, and we found [no such gain](speed-after-sealing.md#a-second-look).
