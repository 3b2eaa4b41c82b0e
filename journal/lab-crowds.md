# Letting the lab see a crowd

## The problem

A script with real `vote` commands showed two faults of version 3.1 that no workload did. One poll's opening rush shut timely voters out of other polls, with no warning.
And a crowd larger than a gateway's pool of connections took receipts from about 170 a second to 12. The lab was blind to both, for three reasons:

- Its voters shared eight connections to each gateway, with no TLS. A phone's handshake costs a gateway 400 to 550 µs with an ECDSA certificate, and 1,850 with RSA.
- They already held the poll's key. The voters who were lost had spent their time on opening the poll.
- Its checker timed a voter from their ballot, and never demanded a warning.

## What was built

All of it is behind new keys of a workload, so the older ones play as before. Only the rule on warnings applies to every run. The simulation's 1,250 schedules passed it unchanged.

| Choice | Why, and what was rejected |
|---|---|
| Each voter has the real Go client, and HTTP/2 over TLS of their own | A hand-written voter would be cheaper, but the voter's rule is half of what is to be measured. The key exchange is the hybrid one that browsers offer, though plain X25519 would spare the lab |
| They run in child processes | 16,000 voters at four gateways need 64,000 files, and a process here may have 20,000. It also keeps the observer from queueing behind them |
| Each has an address in 127/8, or they share a few | Gateways share out their time by address. The lost voters had shared the crowd's |
| Ballots and clients are made ahead, and a ballot is sent only once its poll has been opened | Making them was 34% and 10% of a voter's cost |
| A load is a multiple of `best_rate`, which a ramp measures | A fixed number of voters is three times the load only on one machine. And a best rate from the same run would reward a build that throttles |
| A crowd's rate runs from its first voter to its last answer | The best five seconds, tickets and refusals all flatter |
| A recovery ends with the last ten seconds that fall short | We first took the start of the first good window. After an 11 s stall that gave 5 s, where receipts had stayed low for about ten |
| CPU is divided by what was going on in each second | By kind of node would be exact today, but not once boxes handle dealings. In overlaps a ballot is charged what it costs alone, and the report says how much was so estimated |

The checker accepts two new reasons for a warning, which only the new voters can give: a tab that slept, and a voter who took over W to open a poll, each in the poll's last minute.

## What it shows

`small-opening`: 5,850 voters come in 15 s, from one address, to a poll that closes a minute later. Ten small polls with 232 voters close meanwhile. All nodes share one core, and the lab has three, on a machine that others were using.
Each column is one run. The first is the same workload without `devices`. The last is a build of version 4 that reports a gateway's lag, and has the mended pool.

| | 3.1, old voters | 3.1, devices | Version 4 so far |
|---|--:|--:|--:|
| The crowd's receipts a second | 157 | 68 | 66 |
| The same in the run's 20th to 50th second | | 29 to 44 | 38 to 40 |
| Seconds to open a poll, median and p99 | | 13.5, 49 | 11.2, 54 |
| Small polls' voters who were lost | 0 | 99 | 91 |
| The earliest of them began, before their close | | 29.7 s | 29.2 s |
| Polls that lost a timely voter and did not warn | 0 | 7 | 0 |
| CPU for a ballot, ms | 5.6 | 13.6 | 14.0 |
| A gateway's peak memory, MB | 247 | 818 | 968 |
| The lab's own lag at p99, s | 0.001 | 0.06 | 0.06 |
| The checker | passes | fails | fails: three of the lost were owed a receipt |

So the old voters saw nothing wrong, and the new ones show the silent loss. The lab's cores were over 90% busy for 4 s and 3 s of the last two runs, and the report says so.

Two earlier runs of 3.1 were steeper, and the lab was clearly a limit in both.

- With 8,000 voters in 8 s, some had still not opened their poll after four and a half minutes, and were dialling again without pause. We stopped it. A quarter of the lab's time was in `bind`, which searches for a free port,
  so the port is now chosen at `connect`. Voters now also give up a minute after the last poll has ended.
- With 6,000 in 8 s, 114 were lost, four polls did not warn, and one voter in a hundred began 5 s late.

One run had the gateways on a core of their own, and paused all four for 11 s under 91 voters a second. On 3.1 the backlog took 28 s to clear, and 107 voters were lost, all with warnings. The lab had two cores, which were full for 22 s.

## What a voter costs the lab

At 120 voters a second it was about 11 ms, of which 5 are now spent ahead. TLS is 12% of it, the kernel 10%, and checking proofs of the log about as much. No one part is worth more work.
In the rush above it was 19 ms and 500 KB for each, since waiting voters keep asking. Allow the lab a core for each 150 voters a second, and read `lab_was_the_limit`.

## The workloads

These need about 30 cores, and have been run only [at a small scale](crowds-on-real-nodes.md#the-other-runs). Their `best_rate` of 400 is a guess, so give `--best-rate`.

| Workload | What it measures |
|---|---|
| `crowd-ramp` | the best rate, with the load rising to three times the guess. Its last voters may be lost |
| `crowd-opening-3`, `crowd-opening-10` | the share that is kept at three times the rate for 20 s, or ten times for 10 s, long before the close; and small polls' waits |
| `crowd-close-3`, `crowd-close-10` | the same, up to the close; and the time to the seal |
| `stall-gateways`, `stall-boxes`, `stall-replicas`, `stall-operators` | recovery at 70% load, after all of one kind are paused for 11 s, and then for 45 s |
| `crowd-steady` | CPU for a ballot at 600 a second |

Voters fetch no page, which is 114 KB for a real one.
