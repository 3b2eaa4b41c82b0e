# How soon the network serves again

Two promises were missed after outages. A failing poll was seen too late at 200 ms round trips, and `outages` lost ballots
that were owed a receipt. Except for the runs of `outages`, every figure here is from one run on five to eight cores of a busy machine, before at ab734c1 and after at 2225ee2 or just before it.

## From a start to the first stamp

| Round trips, after all replicas restart | Before | After | How |
|---|---|---|---|
| TCP, TLS, and the stream's answer | 3, and up to 100 ms | 3 | the gate asks as soon as a stream is up |
| first poll | 1 | 0 | it only learns which process is running, and the stream's answer says that |
| second poll | 1 | 1 | |
| copying the log | 0 or 1 | 0 or ½ | the replica with the best log canvasses meanwhile, and a pre-vote waits for the gate |
| listing blobs | 1 | 0 | beside the second poll |
| third poll | 1 | 0 | each answer about blobs names its process |
| pre-vote and vote | 2 | 2 | |
| committing a stamp | 2 | 1 | raft held it back until its own empty entry had been answered |
| the watch: retrying, a barrier, the news | 3 or 4 | ½ or 1 | it waits at a starting replica, and is sent news during its barrier |

The gate's argument is as it was. It needs a moment, after the asker's start, such that every process that answers was running
before it and is asked after it. How the asker learned of those processes does not matter. A list of blobs is such an answer too.

Elections had turns of 120 ms, less than a round trip of 200, so candidates spoiled each other's votes. Turns now follow the
round trip. That alone left the worst of 100 simulated partitions at 2.3 s; with the later of two canvassers withdrawing it is 1.3 s.

| Seconds until a poll is seen to fail; the limit is 2 | `deadlines-80`, before | after | `deadlines-200`, before | after |
|---|---|---|---|---|
| all replicas killed | 1.52 | 0.96 | **3.13** | 1.90 |
| all paused | 0.91 | 0.63 | 1.40 | 1.50 |
| all cut off | 1.28 | 0.60 | **2.95** | 1.56 |
| the leader paused | 1.22 | 1.22 | 1.90 | 1.58 |
| the leader cut off | 1.16 | 1.04 | 1.67 | 1.47 |

**At 200 ms it is still a miss: two runs in five failed.** The first row was 2.11, 1.95, 1.94, 1.90 and, last, at ea80060, 2.12 s. It turns on how
long the folders take to read, and on whether the watch is at the leader; missing blobs would cost a round trip more. The last run also took 2.15 s
after the partition, though the poll had ended at 1.14 s. We have not traced that. `deadlines-80` gave 0.96 s again at that commit.

Two more savings were weighed, and not built until [the second round](#a-second-round). Dialling while the folder is read would save up to 0.2 s, but the addresses are in the folder.
Skipping the pre-vote would save a round trip, but a replica that polled the candidate afterward would spend its vote in the new term.

20,000 schedules of the simulation pass, and every weakened gate is caught by its script. Random schedules alone, 3,000 of them,
caught three of the six; the three that forget a vote or a term went uncaught.

## Where the seconds went in `outages`

We had guessed at connections that died silently. The fourth run's history says otherwise: those machines answered with resets.

**All replicas came back at 49.0 s, for a close at 52.** There was a leader at 50.4, and the first receipts came at 51.25: a gateway probed one
suspect replica every half second. By then, 2 s before the close, the hedged copies had left their standby. So three gateways held each
ballot, and batches were refused and certified again until the close.

**All operators came back at 72.0 s, for a close at 77.** Their machines had next to no idle time from 72 to 78, and spent over half of it in the kernel.
Most of the backlog was for polls with 25 s or more left, and from 75 s the copies tripled the part that mattered.

| Change | |
|---|---|
| A gateway probes every replica while all are out | Operators are thousands, and retry no more often than they did |
| A copy stands by until 1 s before the close, not 2, if the first gateway still answers probes | A dead gateway's ballots have their 2 s as before. A liar's have 1 |
| A gateway counts itself congested while the ledger is out | One with no batches of its own had let its first copies go |
| In a backlog, polls that close within 6 s go to the members first | It costs the others about 0.6 s below, and at most 10 |
| A congested lane's long spacing ends with the congestion | Found in a trace: ballots had been waiting up to 2 s, unverified, in a lane that was free |

`power-cuts` has the same two outages on one machine, with the toy profile, since at the standard one its members' work is the limit.

| Seconds from the processes' start, for the closing polls' ballots that were sent in the outage | Before | After |
|---|---|---|
| all replicas: first receipt, median, last | 2.01, 2.46, 3.19 | 1.03, 1.07, 1.21 |
| all operators: the same | 1.19, 1.30, 1.57 | 0.79, 0.91, 1.22 |
| owed ballots lost | **4** | 0 |

At the standard profile it passed twice at 46fed12, though once with the last receipt at 3.3 s. Earlier tries at that profile, with the old code and the
new, failed while the machine was overloaded: in most the lab itself was seconds late. A first version with over twice the ballots was too much for six cores.

**The last run, at ea80060, failed**, after six that passed at the toy profile. All five replicas took over 6 s to read their folders, and used next to no
processor meanwhile. The disk was shared with a run of thousands of processes, which is our guess; we did not measure it. The ledger had a leader 0.7 s later, long after the close.

## The fifth run

`outages` ran once more on real machines, at df1fcbf, with the same sizes, seed, times of faults and checker. **It failed, by 2 ballots where it had been 97.**

| | Fourth run, 816c8a3 | Fifth |
|---|---|---|
| all replicas back at 49.0 s, for a close at 52: a leader | 50.4 | 50.4 |
| the first new receipt | 51.25 | 51.6 |
| owed ballots lost | 28 | **2** |
| all operators back at 72.0 s, for a close at 77: the last receipt for a closing poll's ballot sent in the outage | 77.6 | 76.4 |
| owed ballots lost | 69 | 0 |

The third run lost none after the operators' cut either, so one run does not show that half to be mended.

The shorter gate did not show here. Folders took 0.2 s to read. Getting every blob that their peers held took the five replicas
0.17, 0.46, 0.76, 0.83 and 2.0 s, so the third was open only at 50.24. Then 1.2 s passed between the leader and the first new receipt, which the history cannot divide up.
The backlog reaches the ledger in no order: 4,300 of the first 5,565 receipts were for polls with 25 s or more left. Closing polls go first only at the members.

Both lost ballots were poll 29's, sent at 46.9 s. Of the 17 sent to it from then until 48.2, 15 were refused, which looks like one batch. The other two were each counted out of turn.
Copies leave their standby at 51.0, which was before any receipt. Our guess is that those two were copies, and spoiled the batch too late for it to be
certified again. Gateways do not log batches, so that is not proved. An order at the ledger and a later standby came [afterward](#the-backlog-at-the-ledger).

These machines were slower: a ballot cost 7.5 ms of processor against 5.3, and during the replicas' return the host withheld 18% of one replica's time and 27% of
one voting machine's. The rule makes no excuse for that.

## A second round

Before is d867c22, and after is 4d4f1fd. Runs were on eight cores of the workstation, with its data in memory (`--dir /dev/shm/...`), beside stress tests on the
other cores. **The host withheld half to three quarters of the time that those eight wanted to run**, so these are figures of a very slow machine, and we have none of a quiet one.

| Change | Saves |
|---|---|
| A replica dials the addresses in its settings while it reads its folder | the reading, up to about two round trips |
| A replica whose poll finds no quorum gives the best log its pre-vote unasked, and a request for the vote waits at the gate | half a round trip, or one if the log must be copied |
| That favourite waits 0.8 s longer before it begins again | a second election, which the change above had caused in one run |
| A leader sends all that is unacknowledged as soon as a stream is back | two round trips, after a pause or a cut that it outlasts |
| A watch no longer leaves a replica whose word came late but within the slack | a new connection, just when it had reached a replica |
| A watch with frequent keepalives probes every replica in an outage | the handshakes, if it has to move; not measured by itself |

The gate's four steps and their argument are unchanged. Raft is safe with no pre-vote at all, and a request that waits at the gate is only a late message.
Unlike skipping the pre-vote, this raises no term until a majority has finished polling. 3,000 schedules of the simulation pass, and every weakened gate is still caught.

| `deadlines-200`, alternately; the limit is 2 s | Before | After |
|---|---|---|
| all replicas killed: a leader | 1.79, 1.75, 1.90 | 1.26, 1.42, 1.74 |
| and the failure is seen | **2.12, 2.31, 2.53** | 1.69, 1.95, **2.48** |
| all paused | 1.63, 1.44, 1.49 | 1.42, 1.38, 1.07 |
| all cut off | 1.68, 1.59, 1.87 | 1.83, 1.62, 1.05 |

**So it is better by about 0.4 s, and on this host still a miss.** Eight earlier runs of the old code all failed, at 2.15 to 3.91. Six runs with only some of the changes gave 1.86, 2.02,
2.12, 2.14, 2.89 and 3.04. The 2.89 and the 3.91 had four cores, and two of the old runs shared theirs with our own tests. Four traced runs of the first fault alone, with fewer polls, gave 1.76 to 1.81. `deadlines-80` passed, at 0.95.

In those traces every step took its round trips and little more. Seven and a half are left, or 1.5 s: three to connect, the second poll, half for the pre-votes, the vote, the entry, and one to reach a watch
at a follower. A favourite that lacks blobs adds up to one, and starting five processes took 0.1 to 0.2 s. In the run that failed the watch had the news 0.74 s after the election, where 0.4 is usual.
We did not find why. To take out more would mean sending on a stream before it is accepted, or copying the log before the poll has ended, and both touch what keeps the gate safe.

### The backlog at the ledger

`workloads/backlog.json` is a likeness of the fifth run: five replicas come back 2.6, 2.2 and 1.8 s before three closes. A first version, with two and a half times the ballots,
was too much for these cores, and the old code lost hundreds in both of its runs. It was cut down before the new code was tried.

| Change | |
|---|---|
| A batch with over 10 s left is not sent while the ledger is out, nor until the closing polls' batches have been answered | for 10 s at most; it cost those ballots about 0.4 s against the closing polls' |
| A copy whose first gateway is alive waits until the ledger has been back for 0.7 s, and this gateway's own closing batches are through | the price: if that gateway lies, and the ledger returns in the last second or so, the copy may be too late |
| Near the close, a batch that was spoiled is certified again at once | it had first waited to read the job afresh |

| | Before, three runs | After, four runs |
|---|---|---|
| verdict | all fail | all pass |
| owed ballots lost | 31, 12, 2 | none |
| from the leader to the closing polls' median receipt, for each outage | 0.33 to 0.94 s | 0.37 to 0.62 s, and once 1.25 |

Two of the four were of an earlier build, with all of these changes but only some of those above. The old code's 31 were lost when its election alone took 2.2 s, which no order would have mended.
These runs do not tell the gateway's part from the quicker election's. `power-cuts` and `disks` passed, once each. **`outages` was [run again later](last-check.md#the-third-check-at-bef39fc), and lost 24.**

### What did not work

A watch's attempt at a dead ledger comes with a probe, so we left the probe out (f137997). With 200 operators and a ledger that was dead for 38 s of 48, they used 30.4 s of
processor where they had used 31.8, in one run each. That is no gain that we can claim, so it was taken out again, after the runs above. Longer waits between attempts would save more, but
they would come out of the 5 s in which a member must answer.

## The end of a cut

[A soak](last-check.md#the-third-check-at-bef39fc) lost two ballots because the ledger had a leader only 0.85 s after a cut of 4.8 s. The rule on receipts excuses no outage under
5 s, so all of that time is a window in which it can be broken. The simulation's test allows 0.44 s, and passed, but its cuts lose messages. A real cut, and the lab's, holds them, and delivers them
all at its end. `cutAll` now does that, and showed three causes:

| Cause | Change (da10b5f) |
|---|---|
| The leader steps down 1.5 to 3 s into the cut. At the end its old heartbeats arrive, and its followers then refuse everybody for 0.7 s | a leader that falls canvasses at once, and a follower that its own leader canvasses is free |
| After 3 s the streams are dialled again. Old messages start a campaign before the new streams are up, and the next is 0.2 s or more off | the latest request and answer are sent again when a stream is back |
| Everybody's old requests arrive together, and split the vote | all but the last leader withdraw, and take turns afresh; at most once in 5 s, so that a starved replica can still win |

None touches the gate, votes or reads: they change when a replica canvasses or listens to a canvass, and repeat messages. No timer is shorter while a leader leads.
25,000 schedules of the simulation pass, and every weakened gate is still caught.

| Simulated seconds from the end to a new entry, with 5 replicas: median, worst | Before | First change, in part | First two | All three |
|---|---|---|---|---|
| cuts of 1.5 to 3 s, round trips of 1 ms | 0.01, 1.40 | 0.01, 1.40 | 0.01, 0.33 | 0.00, 0.01 |
| the same, 80 ms | 0.98, 1.14 | 0.24, 0.32 | 0.24, 0.32 | 0.24, 0.32 |
| the same, 200 ms | 1.42, 1.63 | 0.60, 0.70 | 0.60, 0.70 | 0.60, 0.70 |
| cuts of 3 to 5 s, 80 ms | 0.56, 0.58 | 0.56, 0.59 | 0.45, 0.49 | 0.45, 0.49 |
| the same, 200 ms | 1.32, 1.57 | 1.44, 1.64 | 1.11, 1.21 | 1.11, 1.21 |

Those are of 100 or 200 seeds each. In the second column only a leader that had lost its quorum canvassed, and not one that a rival had unseated.

In the lab, each row below is one run with 14 outages of all replicas, of 0.5 to 4.8 s, 3.2 s apart, under 1 to 14 ballots a second at the toy profile. The five ran together on
eight cores of a busy machine, and it was busier for the second column. For the third, only the three cuts ran, and less else.

| Seconds from the end to the first receipt: median, worst | Before | After | After, later |
|---|---|---|---|
| `cut`, 3 replicas | 0.29, 1.25 | 0.16, 0.26 | 0.11, 0.16 |
| `cut`, 5 replicas | 0.54, 1.15 | 0.23, 0.54 | 0.13, 0.24 |
| `cut`, 5 replicas, 80 ms | 1.01, 1.47 | 0.60, 0.93 | 0.60, 0.81 |
| `pause`, 3 replicas | 0.04, 0.17 | 0.05, 0.20 | |
| `pause`, 5 replicas | 0.06, 0.17 | 0.08, 0.19 | |

A pause was never the trouble, since the leader outlasts it. Nor were the clients: the first receipt follows the leader by about 0.05 s, or 0.3 s at 80 ms, as it did.

**The window is smaller, and not closed.** A ballot can still be refused if a cut of nearly 5 s ends within about 0.2 s of the close, or 0.7 s at 80 ms. The soak's seed was not
played again. Where streams come back unevenly the election can still take two terms: one of 800 simulated cuts did, and one in `deadlines-80`, which took 0.9 s.

Two other ways were weighed and not built. A leader that never steps down would save the election's round trip, but one that can speak and not hear would hold its followers for good.
Keeping streams for over 5 s would save the three round trips of the handshakes in the lab, whose cuts end cleanly; real TCP backs off, and an old connection may stay silent for seconds more.

### Slow handshakes

A session had 3 s to connect, so on [a very slow machine](changed-tests.md) none ever did. That time now doubles, to 12 s, after each attempt that ran out of it, and
is 3 s again once one has worked (c956322). The first attempt after a broken stream is as it was, so no outage under 5 s meets a longer wait. TLS's own limit of 5 s remains.

### The workloads afterward

Other work was overloading the machine on purpose, except for the last column. Where it was measured, the host took over half of the time that these eight cores wanted, in that column too.

| | After | Controls: before | after | After the overload |
|---|---|---|---|---|
| `smoke`, `replica-at-close` | pass | | | |
| `disks` | **FAIL** | pass | pass | pass |
| `deadlines-80` | **FAIL**, by 0.12 s | **FAIL**, by 0.23 | **FAIL**, by 0.09 | **FAIL**, by 0.06 |
| `deadlines-200` | | | | **FAIL**, by under 0.01 |

In the failed `disks` next to no receipt was given for 38 s after all replicas were killed. The lab itself was up to 42 s late then, and the machine's load was near 200. We think that was the cause, but no logs were kept.

The `deadlines` runs were late only after all replicas were killed, and not after a cut or a pause. Where logs were kept, reading the folders took 0.9 to 1.2 s of the 2 at 80 ms, and 0.6 to 0.7 at 200.
It had taken 0.2 s in `outages`. We did not find where that time goes, and **it is not mended**.

## Round trips in version 3

A leader that has heard no majority for 0.7 s sends no heartbeat, and after 1.2 s steps down and campaigns at once, which frees its followers. So when a cut of
the whole ledger ends, the next entry commits within about three round trips. A stream that has not been read for 3 s is dialled again,
which adds up to three more.

After a power cut of all replicas, the first entry commits six and a half round trips after they start. Missing blobs add to that, and so does a slow disk: a start waits for about ten syncs in a row, and the election and each entry for two more.
