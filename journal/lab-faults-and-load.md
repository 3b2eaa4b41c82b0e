# Faults without root, and load that does not spoil the figures

Figures here were measured on a 32-core machine that was shared with other work.

## Cutting a node off

Firewall rules and network namespaces need root, and the product may have no fault switches. A proxy in front of each
node's port knows whom a connection is for but not whom it is from, so it cannot stop what a node sends. A SOCKS proxy
knows both ends, and `--proxy` is a setting that real operators want anyway. So nodes give their name as the SOCKS user,
and the relay stops copying bytes: connections hang and lose nothing, as when a cable is pulled. Closing them would have
been a far easier fault to survive.

The relay is several child processes. 2,000 operators with a connection to each of three replicas need 12,000 files, and
gateways add thousands more, against a limit of 20,000. `io.Copy` would splice, but it holds a pipe for each direction
for as long as it waits, which triples the files; the relay takes a pooled buffer only when a socket is readable.
Keeping it out of the lab's own process also keeps it from queueing behind the observer's proof checks at a close.

With every connection of 2,000 operators relayed, 6.4 GB cost the relay 22 CPU-seconds, against the nodes' 325. So a
workload without `cut` or `round_trip_ms` relays only the operators' connections, and one without `combiner` none.

## Striking the combiner

The combiner publishes some milliseconds after the t-th share, so a signal sent on seeing that share comes too late. The
lab owns the replicas' keys. During voting it drops the connections of a targeted poll's members, ends their TLS itself
from then on, and holds that poll's Publish calls until the first member in line has been struck. That member's own call
stays held while the fault lasts: a paused process may already have sent it. In `combiners`, 18 of 18 landed, and the
step from threshold to publishing was 0.153 s, which is the first backup's delay.

## An old disk

Copying a folder while its owner writes gives a state that no crash could leave, and the lab would then be testing its own
damage. Freezing a leader for a whole copy would add an election that the workload did not ask for. So the folder is
copied three times while the node runs, and only what changed since is copied while it is frozen. A freeze over 20 ms is
logged as a pause. `disks` had none, with replicas that ended at 370 MB each. Since nobody knows who will lead `age`
seconds later, every replica is copied.

## Voters

In the earlier prototype, making a ballot took 5.4 ms, ten times what checking it did. Made on demand, the surge of `full-poll` (2,000 a second)
would take about ten cores just when receipts are being timed. Made as soon as keys appear, they would take the cores
from the other polls' keys. So they are made earliest first, on a quarter of the cores, only while no poll is making
a key or closing, and within a bound on memory; one that is due within a second is made regardless. `send_lag` reports
what is left: 1 ms at the median and under 10 ms at p99 in `whale` and `disks`.

## Wrong at first

- Network bytes were the machine's interface counters. `disks` reported 51 GB, most of it other people's. They are now
  capped by what the run's own processes wrote, which gave 13 GB; the counters are right only on a quiet machine.
- The lab asked who leads at the moment that a fault was due. A leader "killed at the close" had by then committed the
  close, which is the easier case. Targets are now chosen 0.1 s ahead.
- `wipe` and `rollback` of a gateway failed in the lab, which expected every node to have a folder.

## What the first runs found

No violation by the product, in `smoke`, `combiners`, `disks` and `whale`; in nine workloads written to pair each action
with leaders, all replicas, gateways and members, with 1, 3 and 5 replicas and committees of 2 to 32; in eight random
ones; and in 120 polls on 2,000 operators with 100 of them cut off and the leader killed at the close. They did show
costs. A gateway that is paused just before a close adds 1.1 s to about half of the tallies, since the client gives a
gateway a second before it asks another. An audit waits 30 s for dead members before it says "unavailable".

## Many machines

A coordinator that tells agents what to do would be one more distributed system to debug, and would be cut off by the
very faults it makes. Instead every machine has the same plan and start time, comes to the same targets by itself, and
signals only its own nodes. One machine is the case in which all nodes are local, so both modes are the same code. The
price: a machine takes the leader to be whom a majority names, without asking the leader itself, since another machine
may have struck it a millisecond earlier.
