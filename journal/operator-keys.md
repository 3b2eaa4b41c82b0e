# An operator decrypts one total for each job

**The problem.** Two shares of different totals under one key expose the ballots between them. The ledger fixes the total once,
but more than f replicas restored from old disks can forget that, silently. Operators are the last defence, and 1,800 of them
must put it up in the same instant, on the path whose length matters most.

## Two defences

1. **The log's head.** An operator has the ledger prove that its log extends the last one seen, and exits if it cannot. A proof
   for every new head would be one more call for each operator at each keepalive. But a replica can lose its history only by
   restarting, which ends its streams, so one proof at the start of each stream covers all that it says. The head is saved with
   each heartbeat and not synced, so it can be some seconds old after a crash.
2. **The answered total**, which is why the first may be lax. It is synced before a share leaves.

`TestRolledBackLedgerGetsNoSecondDecryption` restores a one-replica ledger from before the last ballot of a decrypted poll. The
operators exit; started again with their heads deleted, they refuse the new total.

## Making the sync cheap

| Way to record an answer | Cost |
|---|---|
| A file for each job: create, sync, rename, sync the folder | two journal commits (not built) |
| Append to one file and sync | one journal commit; 240 to 300 µs in the earlier prototype |
| Overwrite zeros that were written with the key, and `fdatasync` | one block and no journal; 104 µs measured (`go test ./internal/node/operator/keyring -bench .`, shared machine) |

The third is used. The sync runs while the proof is made, and answers that overlap share one.

The answers live **in the epoch key's own file**. With a separate file, losing that file alone would leave a key that had
forgotten what it answered. It also bounds the record: when the key is erased nothing can be answered, so "forever" costs no
disk. A damaged answer might have been for any job, so it condemns the key, and the operator is absent rather than at risk.
Answers are filed under the job digest, not the key digest: a forked ledger could sum five of the same six dealings into a
different but related key.

## Rotation and erasure

Each round reads the ledger's record and the folder, and takes one step: register, move, replace a lost key, rotate, erase, or
exit. There is no state between rounds, so there is no crash to recover from. A key is written in place rather than through a
temporary file, which a crash would leave where nothing erases it. A key that was synced but never confirmed is offered again.

Not covered: a keys folder restored from a backup *and* a ledger rolled back, at t members; and flash that keeps old blocks.
