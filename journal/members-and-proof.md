# A member acts only on proof

## The problem

In version 1 an operator believed the one replica that it watched. A review's prototypes showed three attacks by one replica of five (their figures):
invented polls that reuse a real poll's slices gave the whole key in 2 s; one forged slice gave six epoch keys in 41 ms; and "you have left" erased every key.
Reading the code found three more. An unsigned head in a watch was saved, after which no honest log extended it and the operator would not start again.
A false operator record could raise the stake from the account, or use up the epoch numbers. And one reading moved the estimate of ledger time, without limit.

## The design

**Two records.** A seat holds the poll as the log proves it and as a replica told it. The first decides whether it may act. The second only ranks the members and says
what has been done. We considered logging all that the second has (each dealing, anchor and share), so that there would be one record. That is some 20 more leaves and
proofs a poll, to protect only the order of work, which a replica can upset anyway by going silent.

**The seat is a core** (`operator/seat`). It works out afresh at each step which task should be running, and cancels any other. Version 1 was a goroutine for each poll that
slept its way through a stage, so "drop this if the poll has moved on" was a context to thread everywhere and nothing could be tested without processes. Retrying became one rule:
after any failure or refusal, pause, read the poll from another replica, and see what is still wanted. An accepted write is checked the same way if its stage drags on.

**Stopping takes k replicas, or a proved fork.** A shorter log is no evidence, since any old checkpoint is one.

**Time** starts as the machine's own and moves only as far as k replicas' readings force it. Each reading is an interval, from the round trip, so a slow answer cannot pull the estimate back.
To poll k replicas all the time would cost thousands of operators a connection each to every one. Instead one replica's reading is only a reason to ask the rest, when it disagrees. So a wrong
clock here *and* a liar that echoes it go unnoticed by an operator. Gateways, which judge arrivals, ask all replicas once a minute regardless.

**Heartbeats** go in turn to k replicas, not to all n: one of k is honest, and it saves connections.

**A watch begins afresh at each replica.** It used to resume from the last revision, which one liar could set so high that no honest replica would show anything again. And any
refusal that was not "try again" ended the operator. Now each stream sends the open polls again, and a seat that it does not mention reads its poll for itself.

## A dead ledger

The watch, the heartbeat, a check of the log and the pool's probes each retried by themselves. Now, ten seconds into an outage, the watch shuts a gate before all calls and alone asks one replica every second or two.
Measured with 100 operators on two cores of a crowded machine, one run each, in µs of CPU a second for each operator:

| | Ledger alive | Dead for 0 to 20 s | Dead for 30 to 50 s |
|---|--:|--:|--:|
| version 1 | 122 | 1,287 | 1,407 |
| before the gate | 142 | 1,410 | 1,822 |
| with it | 150 | 1,078 | 369 |

What is left is mostly the cost of waking. A pause that went on growing would end that too, but operators would then be late for the first draws after the outage, and be blamed for them.

## Lost keys

A member signs a batch only if it holds the pinned epoch key or the poll's opening, and they are on its disk at that moment.

- *Open the slice before the first signature?* That is t slices for every member, 236 KB at 6 of 11, or 780 MB in a rush of 300 polls (computed), and it delays the first receipts. It shows nothing new:
  the dealings' proofs say that the slice opens under the pinned key. So we check the key's digest. A slice that fails all the same is reported as a loss when it is met.
- *A file that goes while the member runs* could count as lost. But the secret and its answers are still in memory, and acknowledged ballots depend on them. So it is written again.
  The price is that deleting a key does not destroy it unless the operator is stopped first.
- The report cannot be taken back. One that could would be a free write to repeat.
- A member that has lost its identity too cannot report anything. It cannot sign either, so it gives no false receipts, but the record counts it as able.

## At the close

A member probes its replica five times around a close, and reads the poll elsewhere only once the seal is certainly overdue. Our first version went on reading every 3 s while a poll was held open: a thousand
reads a second in a rush of 300 polls (computed), just when the network is starved.

One spare gives its share at once, and two if they have anchors. Spares' and backups' delays are at least five round trips. Shares and results go straight to the leader if it is
10 ms or more away. The earlier prototype moved the watch to the leader as well. We do not: once a checkpoint needs Q signatures, a follower has them no later than the leader does (reasoned).

## Checked

`TestOneLiar` fails if a member skips the proof of its slice, or takes a watch's record as proved. At first it caught neither: the liar's false slices were malformed half the time, and it served them for its invented
poll too, so one check hid the lack of the other.
