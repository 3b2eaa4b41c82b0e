# The rule on receipts

**This is a change of promise.** The rule in [promises.md](../docs/promises.md#receipts) replaces this one:

> A valid ballot that is first sent 5 s or more before the close is acknowledged, unless its committee lacked t live members, or the
> ledger a quorum, for 5 s of the time that was left.

## The problem

The old rule was wrong twice over. It owed nothing in the last 5 s, which is when most people vote. These figures are of version 1, and were
taken for the design of version 2, not by us:

| Valid ballots, sent before the close, and refused | | The old checker |
|---|--:|---|
| `rush`, nodes on 8 cores | 449 of 23,836 | passed |
| `line`, with a cut for its split | 1,653 of 33,841 | passed |
| `rush` on 200 operators, nodes on 3 cores | 28 to 33% | passed |

And it owed some ballots that no system could serve: one sent 5 s early, 10 ms before an outage of 4.99 s. Chasing those put the checker's own
constants into the gateway ([owed-receipts.md](owed-receipts.md)).

## The new rule

It owes a receipt to whoever came in time and had a chance, and the chance runs past the close, to the close + G. It is far stricter, and looser only
where faults leave no such chance: 3 s of a working network, and more behind a backlog.

Where its words could be read in two ways, the checker reads them so:

| Words | Reading | Why |
|---|---|---|
| "sent 3 s early instead" | instead of both of the other ways to come in time | a ballot that is in line only at a gateway that dies at the close is out of anyone's reach |
| "ballots that were sent while it did not" | all submissions to any poll, from the start of each outage that reaches into the ballot's chance; in proportion, not by whole 2,000s | the last ballot of an outage has the whole backlog ahead of it |
| "one of those returns" | the quorum, the threshold, or the first gateway; not any one node | the stricter reading |
| "under a fault" | slow counts; "live" is as before, and slow is live | |
| "all of a shorter one" | a member that is in reach from the close to the deadline owes its share, however late the seal | otherwise a 6 s window that is sealed after 2 would owe nothing |
| "no fault" | none on a replica, a gateway or the poll's own members, before its seal | the stricter reading; most workloads have some operator dead throughout |
| "no overload" | no full line, and the nodes' cores under 90% busy, as the kernel counts | it must be seen from outside |

The client hides some of a gateway's errors: it gets past one wrong refusal by asking another gateway, and turns `TooLate` into `NotCounted` for a
ballot that was in line. So the history has each gateway's own last word, and the checker judges that too.

Each clause has a pair of planted histories that differ in one number, just either side of the limit (`check/seal_test.go`). One must break the rule, and
the other must break none.

## The lab's voters

They had a connection each, up to 7,000. With ballots in line at two gateways through an outage, the rest would have waited inside the lab while the
history said that they were sent. They now share eight HTTP/2 connections to each gateway, and more as those fill. That also changes what a ballot costs a gateway, so its CPU
is not quite comparable with version 1's.
